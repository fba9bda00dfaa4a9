//! A host's share of one core.

use super::time::Nanos;

pub struct Cpu {
    /// Work takes its CPU time divided by this.
    share: f64,
    busy_until: Nanos,
}

impl Cpu {
    pub fn new(share: f64) -> Self {
        Self { share, busy_until: 0 }
    }

    pub fn busy_until(&self) -> Nanos {
        self.busy_until
    }

    /// Starts work of `cpu_time` at `now`. It replaces any work in progress.
    pub fn start_work(&mut self, now: Nanos, cpu_time: Nanos) {
        self.busy_until = now + (cpu_time as f64 / self.share) as Nanos;
    }

    /// The work in progress continues with the new `share`.
    pub fn set_share(&mut self, now: Nanos, share: f64) {
        let previous_share = std::mem::replace(&mut self.share, share);
        if self.busy_until > now {
            self.start_work(now, ((self.busy_until - now) as f64 * previous_share) as Nanos);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remaining_work_continues_with_the_new_share() {
        let mut cpu = Cpu::new(0.25);
        cpu.start_work(0, 1000);
        assert_eq!(cpu.busy_until(), 4000);
        cpu.set_share(2000, 1.0);
        assert_eq!(cpu.busy_until(), 2500);
    }
}
