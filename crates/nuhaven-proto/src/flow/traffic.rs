//! Each sender's recent traffic, for operators. No rule depends on it.

use std::time::Duration;

use crate::member_table::MemberTable;
use crate::types::MemberId;

const TIME_CONSTANT_SECONDS: f64 = 10.0;

/// Exponential moving averages of a sender's traffic. Bytes are costs, as in the reserved rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct TrafficRates {
    pub messages_per_second: f32,
    pub bytes_per_second: f32,
}

#[derive(Default)]
pub struct Traffic {
    /// With the time of the last update, in seconds.
    rates: MemberTable<(TrafficRates, f64)>,
}

impl Traffic {
    pub fn record_message(&mut self, now: Duration, sender: MemberId, cost: f64) {
        let mut rates = self.get_rates(now, sender);
        rates.messages_per_second += (1.0 / TIME_CONSTANT_SECONDS) as f32;
        rates.bytes_per_second += (cost / TIME_CONSTANT_SECONDS) as f32;
        self.rates[sender] = (rates, now.as_secs_f64());
    }

    pub fn get_rates(&self, now: Duration, sender: MemberId) -> TrafficRates {
        let (rates, updated_at_seconds) = self.rates[sender];
        let factor = libm::exp((updated_at_seconds - now.as_secs_f64()) / TIME_CONSTANT_SECONDS) as f32;
        TrafficRates {
            messages_per_second: rates.messages_per_second * factor,
            bytes_per_second: rates.bytes_per_second * factor,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_converge_to_a_steady_load_and_decay_after_it() {
        let mut traffic = Traffic::default();
        (0..10_000).for_each(|index| traffic.record_message(Duration::from_millis(10 * index), MemberId(1), 2000.0));
        let get_rates = |seconds, sender| {
            let rates = traffic.get_rates(Duration::from_secs(seconds), MemberId(sender));
            [rates.messages_per_second, rates.bytes_per_second / 1000.0].map(f32::round)
        };
        assert_eq!(
            [get_rates(100, 1), get_rates(110, 1), get_rates(100, 0)],
            [[100.0, 200.0], [37.0, 74.0], [0.0, 0.0]]
        );
    }
}
