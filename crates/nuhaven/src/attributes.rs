//! The options that set the signed attributes of an update.

use nuhaven_client::types::{BoundingBox, PayloadEncoding, Priority, UpdateAttributes};

#[derive(clap::Args)]
#[command(next_help_heading = "Signed attributes")]
pub struct AttributeArguments {
    /// What the update is about, such as road/9, in at most 200 bytes.
    #[arg(long, value_name = "TEXT")]
    subject: Option<String>,
    /// End the subject.
    #[arg(long)]
    cancel: bool,
    /// When the update stops applying, RFC 3339.
    #[arg(long, value_name = "TIME")]
    expires: Option<String>,
    /// routine, important or urgent [default: routine]
    #[arg(long, value_name = "NAME")]
    pub priority: Option<Priority>,
    /// Where the update applies, in degrees [default: everywhere]
    #[arg(long, value_name = "WEST,SOUTH,EAST,NORTH", allow_hyphen_values = true)]
    bbox: Option<BoundingBox>,
    /// The name under which readers download the payload.
    #[arg(long, value_name = "TEXT")]
    file_name: Option<String>,
    /// gzip: compress the payload even if it fits, or take a gzip file as the compressed payload.
    #[arg(long, value_name = "NAME")]
    payload_encoding: Option<PayloadEncoding>,
}

impl AttributeArguments {
    pub fn into_attributes(self) -> UpdateAttributes {
        let Self { subject, cancel, expires, priority, bbox, file_name, payload_encoding } = self;
        let priority = priority.unwrap_or_default();
        UpdateAttributes { subject, cancel, expires, priority, bbox, file_name, payload_encoding }
    }
}
