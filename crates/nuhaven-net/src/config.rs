//! Transport settings.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// Size of the largest IP packet to send. A session sends smaller ones if its path drops this size.
    pub mtu: usize,
    /// Highest pacing rate, including IP and UDP headers. A slower uplink is measured. `None` disables both.
    pub uplink_bytes_per_second: Option<u64>,
    /// A session is replaced after it has sent this many bytes, or 64 GiB if that is less.
    pub rekey_bytes: u64,
}

impl Config {
    /// The IPv6 minimum, with which a session starts.
    pub const MIN_MTU: usize = 1280;
    /// The default.
    pub const ETHERNET_MTU: usize = 1500;
    pub const MAX_MTU: usize = 60_000;
    pub const MIN_UPLINK_BYTES_PER_SECOND: u64 = 8000;

    pub fn validate(&self) -> Result<(), ConfigError> {
        if !(Self::MIN_MTU..=Self::MAX_MTU).contains(&self.mtu) {
            return Err(ConfigError::Mtu(self.mtu));
        }
        match self.uplink_bytes_per_second {
            Some(rate) if rate < Self::MIN_UPLINK_BYTES_PER_SECOND => Err(ConfigError::Uplink(rate)),
            _ => Ok(()),
        }
    }
}

impl Default for Config {
    fn default() -> Self {
        Self { mtu: Self::ETHERNET_MTU, uplink_bytes_per_second: None, rekey_bytes: u64::MAX }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    #[error("mtu {0} is outside the range {min} to {max}", min = Config::MIN_MTU, max = Config::MAX_MTU)]
    Mtu(usize),
    #[error("uplink rate of {0} bytes/s is below the minimum of {min}", min = Config::MIN_UPLINK_BYTES_PER_SECOND)]
    Uplink(u64),
}
