//! The options that select records and their fields.

use jiff::{Span, Timestamp, tz::TimeZone};
use nuhaven_client::types::{BoundingBox, Circle, Priority};
use nuhaven_client::{Filter, parse_unix_micros};

#[derive(clap::Args)]
#[command(next_help_heading = "Filters")]
pub struct FilterArguments {
    /// Only messages of this member. Repeatable.
    #[arg(long = "sender", value_name = "NAME")]
    senders: Vec<String>,
    /// Only messages of this media type, such as application/cap+xml or image/*. Repeatable.
    #[arg(long = "content-type", value_name = "TYPE")]
    content_types: Vec<String>,
    /// Only messages written at or after this time: RFC 3339, or an age such as 90m, 2h or 3d.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<TimeBound>,
    /// Only messages written before this time.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<TimeBound>,
    /// Only updates with this subject, such as road/9 or 'road/*'. A * stands for any text. Repeatable.
    #[arg(long = "subject", value_name = "PATTERN")]
    subjects: Vec<String>,
    /// Only updates of this priority or a higher one: routine, important or urgent.
    #[arg(long, value_name = "NAME")]
    min_priority: Option<Priority>,
    /// Only updates that apply in this area, in degrees. An update without a bbox applies everywhere.
    #[arg(long, value_name = "WEST,SOUTH,EAST,NORTH", allow_hyphen_values = true)]
    bbox: Option<BoundingBox>,
    /// Only updates that apply within this distance of a point.
    #[arg(long, value_name = "LATITUDE,LONGITUDE,METERS", allow_hyphen_values = true)]
    near: Option<Circle>,
}

#[derive(Clone)]
struct TimeBound {
    /// RFC 3339.
    time: String,
    is_age: bool,
}

impl FilterArguments {
    /// Whether the same arguments select other messages at a later time.
    pub fn has_age(&self) -> bool {
        self.since.iter().chain(&self.until).any(|bound| bound.is_age)
    }

    pub fn into_filter(self) -> Filter {
        let Self { senders, content_types, since, until, subjects, min_priority, bbox, near } = self;
        let [since, until] = [since, until].map(|bound| Some(bound?.time));
        Filter {
            senders,
            content_types,
            since,
            until,
            subjects,
            min_priority: min_priority.unwrap_or_default(),
            bbox,
            near,
        }
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Output")]
pub struct FieldArguments {
    /// Omit payloads.
    #[arg(long)]
    pub no_payload: bool,
    /// Include the signed header in JSON records. `nuhaven verify` needs it.
    #[arg(long)]
    pub header: bool,
    /// Include alias records: the further ids of an update that its sender signed twice.
    #[arg(long)]
    pub aliases: bool,
}

fn parse_time(text: &str) -> Result<TimeBound, &'static str> {
    let now = Timestamp::now().to_zoned_datetime(TimeZone::UTC);
    // As a `Span`, the time of day `23:59:59` is an age.
    let time = match text.parse::<Span>().ok().filter(|_| !text.contains(':')) {
        Some(age) => {
            now.checked_sub(age.abs()).ok().map(|time| TimeBound { time: time.timestamp().to_string(), is_age: true })
        }
        None => parse_unix_micros(text).map(|_| TimeBound { time: text.to_owned(), is_age: false }),
    };
    time.ok_or("expected a time with a UTC offset, such as 2027-01-31T14:00:00Z, or an age such as 2h")
}
