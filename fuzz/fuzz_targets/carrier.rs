//! Edits of well-formed originals and carriers, which reach the checks that raw input seldom does.
#![no_main]

use std::collections::BTreeMap;

use arbitrary::Arbitrary;
use nuhaven_fuzz::{KEYS, check_encoding, select_seq};
use nuhaven_proto::message::{Attributes, CarrierDraft, Content, Draft, Message, MessageError, Prior};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef, Slot};

#[derive(Arbitrary, Debug)]
struct Input {
    seq: u8,
    prev: Option<u8>,
    prior: Option<Option<u8>>,
    links: Vec<u8>,
    attributes: BTreeMap<u8, Vec<u8>>,
    content_type: String,
    payload: Vec<u8>,
    /// The `seq`, `prev` and `is_renumbered` of each enclosing carrier. Only one may be valid.
    carriers: [Option<(u8, Option<u8>, bool)>; 2],
    /// Offsets and their new bytes.
    edits: Vec<(u16, u8)>,
}

fn create_reference(seq: u8) -> MessageRef {
    MessageRef { slot: Slot { sender: MemberId(0), seq: select_seq(seq) }, id: MessageId([seq; 32]) }
}

fn sign_input(input: &Input) -> Result<Message, MessageError> {
    let content = Content {
        links: input.links.iter().copied().map(create_reference).collect(),
        attributes: Attributes::new(input.attributes.iter().map(|(&kind, value)| (kind, &value[..])))?,
        content_type: input.content_type.clone(),
        payload: input.payload.clone().into(),
        ..Content::default()
    };
    let prior = input.prior.map_or(Prior::Prev, |prior| Prior::Other(prior.map(create_reference)));
    let (slot, prev) = (create_reference(input.seq).slot, input.prev.map(create_reference));
    let draft = Draft { slot, prev, prior, content, ..Draft::default() };
    let mut message = draft.sign(&KEYS[0])?;
    for (seq, prev, is_renumbered) in input.carriers.into_iter().flatten() {
        let (prev, original) = (prev.map(create_reference), &message);
        let carrier = CarrierDraft { seq: select_seq(seq), prev, is_renumbered, original }.sign(&KEYS[0])?;
        assert!(!original.header().is_carrier() && carrier.to_original() == *original);
        assert_eq!((carrier.header().prev(), carrier.header().is_renumbered()), (prev, is_renumbered));
        message = carrier;
    }
    assert_eq!(message.to_content(), draft.content);
    Ok(message)
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let Ok(message) = sign_input(&input) else { return };
    let mut bytes = message.bytes().to_vec();
    input.edits.iter().for_each(|&(offset, byte)| bytes[usize::from(offset) % message.bytes().len()] = byte);
    check_encoding(bytes.into());
});
