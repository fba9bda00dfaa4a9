//! The compression of payloads.

use std::{borrow::Cow, io::Read};

use flate2::Compression;
use flate2::bufread::{GzEncoder, MultiGzDecoder};
use nuhaven_proto::message::{MAX_PAYLOAD_SIZE, PayloadEncoding};

/// 64 KiB of gzip can hold 64 MiB, so every reader stops here.
pub const MAX_EXPANDED_SIZE: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum PayloadError {
    #[error("the payload does not match payload_encoding gzip: {0}")]
    Malformed(std::io::Error),
    #[error("the expanded payload exceeds max_expanded_size {MAX_EXPANDED_SIZE}")]
    ExpandedSize,
    #[error("payload_size {size} exceeds max_payload_size {MAX_PAYLOAD_SIZE}, and gzip leaves {compressed_size} bytes")]
    CompressedSize { size: usize, compressed_size: usize },
}

/// Returns the content of a signed payload. A hostile sender can make this fail for its own update.
pub fn expand_payload(payload: &[u8], encoding: Option<PayloadEncoding>) -> Result<Cow<'_, [u8]>, PayloadError> {
    let Some(PayloadEncoding::Gzip) = encoding else { return Ok(payload.into()) };
    let mut content = Vec::new();
    let mut decoder = MultiGzDecoder::new(payload).take(MAX_EXPANDED_SIZE as u64 + 1);
    decoder.read_to_end(&mut content).map_err(PayloadError::Malformed)?;
    if content.len() > MAX_EXPANDED_SIZE { Err(PayloadError::ExpandedSize) } else { Ok(content.into()) }
}

/// Returns the payload for `payload_encoding` gzip. It depends only on `content`, so a retry repeats the request.
pub fn compress_payload(content: &[u8]) -> Result<Vec<u8>, PayloadError> {
    if content.len() > MAX_EXPANDED_SIZE {
        return Err(PayloadError::ExpandedSize);
    }
    let mut payload = Vec::new();
    GzEncoder::new(content, Compression::best()).read_to_end(&mut payload).expect("reading a slice cannot fail");
    if payload.len() > MAX_PAYLOAD_SIZE {
        return Err(PayloadError::CompressedSize { size: content.len(), compressed_size: payload.len() });
    }
    Ok(payload)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GZIP: Option<PayloadEncoding> = Some(PayloadEncoding::Gzip);

    #[test]
    fn expansion_stops_after_one_mebibyte() {
        let content = vec![b'a'; MAX_EXPANDED_SIZE];
        let payload = compress_payload(&content).unwrap();
        assert!(expand_payload(&payload, GZIP).unwrap() == content);
        let two_members = [payload, compress_payload(b"a").unwrap()].concat();
        assert!(matches!(expand_payload(&two_members, GZIP), Err(PayloadError::ExpandedSize)));
        assert!(matches!(compress_payload(&vec![0; MAX_EXPANDED_SIZE + 1]), Err(PayloadError::ExpandedSize)));
    }

    #[test]
    fn truncated_or_extended_gzip_is_malformed() {
        let payload = compress_payload(b"Route 9 is closed").unwrap();
        let extended = [&payload[..], b"suffix"].concat();
        for bytes in (0..payload.len()).map(|size| &payload[..size]).chain([&extended[..]]) {
            assert!(matches!(expand_payload(bytes, GZIP), Err(PayloadError::Malformed(_))), "{bytes:?}");
        }
    }
}
