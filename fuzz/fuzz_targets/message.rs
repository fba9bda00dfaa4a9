//! Messages and headers, as peers and the log supply them.
#![no_main]

use bytes::Bytes;
use nuhaven_proto::message::{Header, Message};
use nuhaven_proto::wire::RoutedMessage;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let bytes = Bytes::copy_from_slice(data);
    if let Ok(header) = Header::decode(bytes.clone()) {
        assert!(header.prev().is_none_or(|prev| prev.slot < header.slot()));
        assert_eq!(Header::decode(header.bytes().clone()), Ok(header));
    }
    if let Some(routed) = RoutedMessage::decode(bytes.clone()) {
        assert_eq!(routed.encode(), bytes);
    }
    if let Ok(message) = Message::decode(bytes) {
        assert_eq!(message.to_content().check_limits(), Ok(()));
    }
});
