//! The entries of the Atom and GeoJSON feeds. No sender's document can make a feed invalid, or forge the fields of its entry.
//!
//! A small payload can expand to 1 MiB, and every feature repeats the fields of its entry. Both the document and the
//! output of an entry therefore have a budget that is proportional to its signed size.

mod atom;
mod features;

pub use atom::{ATOM_MEDIA_TYPE, ATOM_SUFFIX, format_atom_prefix, insert_base_url};
pub use features::{GEOJSON_PREFIX, GEOJSON_SUFFIX};
use jiff::Timestamp;
use nuhaven_proto::message::{BoundingBox, Priority};

use crate::{Document, FormatError, cap::Alert};

/// It leaves room for indented maps, and for circles, whose polygons take 45 times their bytes.
pub const MAX_EXPANSION_FACTOR: usize = 64;
const SIZE_NOTICE: &str = "the document is too large for this feed; read the message itself";

/// The signed fields of an entry of the current state.
pub struct FeedEntry {
    pub message_id: String,
    pub sender: String,
    pub subject: String,
    pub content_type: String,
    pub timestamp: Timestamp,
    pub expires: Option<Timestamp>,
    pub priority: Priority,
    pub bbox: Option<BoundingBox>,
    /// Of the header and the payload.
    pub signed_size: usize,
}

impl FeedEntry {
    /// Returns the limit of the expanded payload, and of the output.
    pub fn get_budget(&self) -> usize {
        self.signed_size * MAX_EXPANSION_FACTOR
    }

    fn parse_content(&self, content: &[u8]) -> Result<Option<Document>, FormatError> {
        Document::parse(content, &self.content_type)
    }

    /// Returns when each `<info>` stops applying. Those that last longest follow the entry, whose expiry may be stated.
    fn list_expiry_times(&self, alert: &Alert) -> Vec<Option<Timestamp>> {
        let last = alert.infos.iter().map(|info| info.expires.unwrap_or(Timestamp::MAX)).max();
        let earlier_times = alert.infos.iter().map(|info| info.expires.filter(|&time| Some(time) < last));
        earlier_times.map(|time| time.into_iter().chain(self.expires).min()).collect()
    }
}
