//! Nuhaven API types and asynchronous client.
//!
//! [`Client`] sends requests to one node. [`Subscription`] follows the deliveries of any of several nodes.
//!
//! ```no_run
//! use nuhaven_client::{Client, Event, Publication, Subscription, types::Checkpoint};
//!
//! # async fn run_example(token: &str) -> nuhaven_client::Result<()> {
//! let client = Client::new("http://127.0.0.1:7001", token)?;
//! let receipt = client.publish_with_retry(&Publication::new("Route 9 is closed")).await?;
//! println!("published {}", receipt.id);
//!
//! let mut subscription = Subscription::new(vec![client], Checkpoint::default(), Default::default());
//! loop {
//!     if let Event::Delivery(delivery) = subscription.next_event().await? {
//!         println!("{:?}: {:?}", delivery.sender, delivery.decode_payload()?);
//!     }
//! }
//! # }
//! ```

mod attributes;
mod batch;
mod batch_lines;
mod checkpoint;
mod client;
pub mod confirmed;
mod error;
mod filter;
mod payload;
mod publish;
mod state;
mod stream;
mod subscription;
mod time;
pub mod types;
mod upload;
mod verify;

pub use batch::{BatchError, BatchOptions};
pub use client::Client;
pub use error::{Error, Result};
pub use filter::Filter;
pub use nuhaven_proto::roster::SignedRoster;
pub use payload::{MAX_EXPANDED_SIZE, PayloadError, compress_payload, expand_payload};
pub use publish::{Derivation, Publication, generate_idempotency_key};
pub use state::{Feed, FeedResponse, IncompleteSenders, StateEvent, StateResponse};
pub use stream::{DeliveryStream, Start, StreamOptions};
pub use subscription::{Event, Subscription, SubscriptionOptions};
pub use time::parse_unix_micros;
pub use verify::{RecordVerifier, VerifyError, convert_timestamp, get_content_type};
