//! A host's share of one core.

use super::time::Nanos;

pub struct Cpu {
    /// Work takes its CPU time divided by this.
    share: f64,
    busy_until: Nanos,
    used_time: Nanos,
}

impl Cpu {
    pub fn new(share: f64) -> Self {
        Self { share, busy_until: 0, used_time: 0 }
    }

    pub fn busy_until(&self) -> Nanos {
        self.busy_until
    }

    /// The sum of all started work.
    pub fn used_time(&self) -> Nanos {
        self.used_time
    }

    /// Starts work of `cpu_time` at `now`. It replaces any work in progress.
    pub fn start_work(&mut self, now: Nanos, cpu_time: Nanos) {
        self.busy_until = now + (cpu_time as f64 / self.share) as Nanos;
        self.used_time += cpu_time;
    }

    /// The work in progress continues with the new `share`.
    pub fn set_share(&mut self, now: Nanos, share: f64) {
        let previous_share = std::mem::replace(&mut self.share, share);
        if self.busy_until > now {
            let remaining_time = ((self.busy_until - now) as f64 * previous_share) as Nanos;
            self.used_time -= remaining_time.min(self.used_time);
            self.start_work(now, remaining_time);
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
