//! Queries of the current state.

mod follower;
mod incomplete;
mod known_entries;

use bytes::Bytes;
pub use follower::StateEvent;
pub use incomplete::IncompleteSenders;
use reqwest::{Method, Response};

use crate::client::send_request;
use crate::stream::{limit_duration, open_stream};
use crate::types::END_CURSOR_HEADER;
use crate::{Client, DeliveryStream, Error, Filter, Result, StreamOptions};

/// The latest record of each sender and subject, at one position of a node's log.
pub struct StateResponse {
    pub entries: DeliveryStream,
    /// With [`crate::Start::After`] and the same filter, a stream from here has every record that changes these entries.
    pub end_cursor: String,
    /// Entries may be absent or outdated.
    pub is_incomplete: bool,
    pub incomplete_senders: IncompleteSenders,
}

#[derive(Clone, Copy, Debug)]
pub enum Feed {
    CapAtom,
    GeoJson,
}

pub struct FeedResponse {
    response: Response,
    /// Entries may be absent or outdated.
    pub is_incomplete: bool,
    pub incomplete_senders: IncompleteSenders,
}

impl FeedResponse {
    /// Returns `None` at the end of the feed.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let silence_timeout = StreamOptions::without_follow().silence_timeout;
        limit_duration(silence_timeout, async { Ok(self.response.chunk().await?) }).await
    }
}

impl Client {
    /// Like [`Self::read_state`], as one document.
    pub async fn read_feed(&self, feed: Feed, filter: &Filter, is_provisional: bool) -> Result<FeedResponse> {
        let path = match feed {
            Feed::CapAtom => "/v1/feeds/cap.atom",
            Feed::GeoJson => "/v1/feeds/current.geojson",
        };
        let request = self.create_request(Method::GET, path).query(&[("provisional", is_provisional)]);
        let response = send_request(request.query(&filter.list_parameters()));
        let response = limit_duration(StreamOptions::without_follow().silence_timeout, response).await?;
        let incomplete_senders = IncompleteSenders::from_headers(response.headers());
        Ok(FeedResponse { is_incomplete: !incomplete_senders.is_empty(), incomplete_senders, response })
    }

    /// A node that is behind or fetches entries refuses with the code `state_incomplete`, unless `is_provisional` is set.
    /// Any answer can have `incomplete_senders`. It uses the fields `filter`, `payload`, `header`, `limit` and `silence_timeout` of `options`.
    pub async fn read_state(&self, options: &StreamOptions, is_provisional: bool) -> Result<StateResponse> {
        let request = self.create_request(Method::GET, "/v1/state").query(&[("provisional", is_provisional)]);
        let entries = open_stream(self, request.query(&options.filter.list_parameters()), options).await?;
        let headers = entries.response.headers();
        let end_cursor = headers.get(END_CURSOR_HEADER).and_then(|value| value.to_str().ok()).map(str::to_owned);
        let end_cursor =
            end_cursor.ok_or_else(|| Error::InvalidResponse(format!("header {END_CURSOR_HEADER} is missing")))?;
        let incomplete_senders = IncompleteSenders::from_headers(headers);
        Ok(StateResponse { end_cursor, is_incomplete: !incomplete_senders.is_empty(), incomplete_senders, entries })
    }
}
