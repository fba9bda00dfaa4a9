//! The query parameters that select the records of a stream and their format.

use std::sync::Arc;

use axum::http::HeaderMap;
use nuhaven_client::parse_unix_micros;
use nuhaven_client::types::{END_LINE_HEADER, END_LINE_MEDIA_TYPE};
use nuhaven_proto::message::{AttributeFilter, BoundingBox, Circle, Priority, check_subject_pattern};
use nuhaven_proto::roster::Roster;
use nuhaven_proto::types::MemberId;
use nuhaven_store::Filter;

use super::ApiResult;
use super::headers::{SSE_MEDIA_TYPE, select_stream_type};
use super::request::{Query, create_parameter_error};
use crate::stream::{Format, StreamOptions};

const MAX_FILTER_VALUES: usize = 256;

#[derive(Default, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FormatParameters {
    /// End after this many deliveries, aliases and gaps
    limit: Option<u64>,
    /// Include payloads; default true
    payload: Option<bool>,
    /// Include signed headers; default false
    header: Option<bool>,
    /// Include an alias line for each further copy of an update; default false
    aliases: Option<bool>,
}

impl FormatParameters {
    pub fn take_from(query: &mut Query) -> ApiResult<Self> {
        Ok(Self {
            limit: query.take_one("limit")?,
            payload: query.take_one("payload")?,
            header: query.take_one("header")?,
            aliases: query.take_one("aliases")?,
        })
    }

    /// Returns the options of a stream without a filter that does not follow the log.
    pub fn into_options(self, headers: &HeaderMap) -> StreamOptions {
        let media_type = select_stream_type(headers);
        let format = Format {
            is_sse: media_type == SSE_MEDIA_TYPE,
            with_payload: self.payload.unwrap_or(true),
            with_header: self.header.unwrap_or(false),
            with_aliases: self.aliases.unwrap_or(false),
        };
        StreamOptions {
            format,
            filter: None,
            limit: self.limit.unwrap_or(u64::MAX),
            with_end_line: media_type == END_LINE_MEDIA_TYPE
                || headers.get(END_LINE_HEADER).is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"true")),
            media_type,
            ..StreamOptions::default()
        }
    }
}

#[derive(utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FilterParameters {
    /// Only messages of these members, at most 256
    #[param(required = false)]
    sender: Vec<String>,
    /// Only these media types, such as `text/plain` or `image/*`, at most 256
    #[param(required = false)]
    content_type: Vec<String>,
    /// Only messages whose `timestamp` is at or after this RFC 3339 time
    since: Option<String>,
    /// Only messages whose `timestamp` is before this RFC 3339 time
    until: Option<String>,
    /// Only these subjects, such as `road/9` or `road/*`, at most 256; a `*` stands for any text
    #[param(required = false)]
    subject: Vec<String>,
    /// Only this priority and higher ones: `routine`, `important` or `urgent`
    #[param(value_type = Option<String>)]
    min_priority: Option<Priority>,
    /// Only updates that apply in this area: `WEST,SOUTH,EAST,NORTH` in degrees
    #[param(value_type = Option<String>)]
    bbox: Option<BoundingBox>,
    /// Only updates that apply within this distance of a point: `LATITUDE,LONGITUDE,METERS`
    #[param(value_type = Option<String>)]
    near: Option<Circle>,
}

impl FilterParameters {
    pub fn take_from(query: &mut Query) -> ApiResult<Self> {
        let mut take_list = |name| match query.take_all(name) {
            values if values.len() <= MAX_FILTER_VALUES => Ok(values),
            values => Err(create_parameter_error(format!(
                "parameter {name} occurs {} times; the limit is {MAX_FILTER_VALUES}",
                values.len()
            ))),
        };
        Ok(Self {
            sender: take_list("sender")?,
            content_type: take_list("content_type")?,
            subject: take_list("subject")?,
            since: query.take_one("since")?,
            until: query.take_one("until")?,
            min_priority: query.take_one("min_priority")?,
            bbox: query.take_one("bbox")?,
            near: query.take_one("near")?,
        })
    }

    pub fn into_filter(self, is_recovering: bool, roster: &Roster) -> ApiResult<Option<Arc<Filter>>> {
        self.subject.iter().try_for_each(|pattern| check_subject_pattern(pattern)).map_err(create_parameter_error)?;
        let mut filter = Filter {
            senders: self
                .sender
                .iter()
                .map(|name| find_sender(roster, name))
                .collect::<ApiResult<_>>()
                .map_err(|error| error.defer_if(is_recovering))?,
            content_types: self.content_type.iter().map(|text| parse_media_type(text)).collect::<ApiResult<_>>()?,
            since_micros: self.since.map(|text| parse_time("since", &text)).transpose()?,
            until_micros: self.until.map(|text| parse_time("until", &text)).transpose()?,
            cited_ids: Vec::new(),
            cited_entry: None,
            attributes: AttributeFilter {
                subjects: self.subject,
                min_priority: self.min_priority.unwrap_or_default(),
                bbox: self.bbox,
                near: self.near,
            },
        };
        // A record shows an empty content type as `application/octet-stream`.
        let is_default_type =
            |text: &String| matches!(&*text.to_ascii_lowercase(), "application/octet-stream" | "application/*");
        if filter.content_types.iter().any(is_default_type) {
            filter.content_types.push(String::new());
        }
        Ok((!filter.is_empty()).then(|| Arc::new(filter)))
    }
}

fn find_sender(roster: &Roster, name: &str) -> ApiResult<MemberId> {
    let index = roster.members.iter().position(|member| member.name == name).ok_or_else(|| {
        create_parameter_error(format!("sender {name:?} is not a member name in roster version {}", roster.version))
    })?;
    Ok(MemberId(index as u16))
}

fn parse_media_type(text: &str) -> ApiResult<String> {
    let media_type = restore_plus_signs(text.split(';').next().unwrap_or_default());
    let is_token =
        |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_graphic() && !b",/".contains(&byte));
    if !media_type.split_once('/').is_some_and(|(main_type, subtype)| is_token(main_type) && is_token(subtype)) {
        return Err(create_parameter_error(format!(
            "content_type {text:?} is not one media type, such as text/plain or image/*"
        )));
    }
    Ok(media_type)
}

/// Returns Unix microseconds, rounded up.
pub fn parse_time(name: &str, text: &str) -> ApiResult<u64> {
    parse_unix_micros(text).or_else(|| parse_unix_micros(&restore_plus_signs(text))).ok_or_else(|| {
        create_parameter_error(format!(
            "{name} {text:?} is not an RFC 3339 time with an offset, such as 2027-01-08T05:00:00Z"
        ))
    })
}

/// A query string decodes an unescaped `+`, as in `application/geo+json` or `05:00:00+01:00`, to a space.
pub fn restore_plus_signs(text: &str) -> String {
    text.trim().replace(' ', "+")
}
