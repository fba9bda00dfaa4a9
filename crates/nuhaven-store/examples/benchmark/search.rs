//! Times filters and threads, and compares each result with the generated workload.

use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef};
use nuhaven_store::{Direction, EntryBody, Filter, ReadOptions, Reader};

use crate::workload::{MICROS_PER_MESSAGE, QUIET_SENDER, get_cited_index, get_content_type};

const RESULT_COUNT: usize = 50;

/// The filter, and whether it selects the message with an index.
type Case<'a> = (&'a str, Filter, &'a dyn Fn(usize) -> bool);

pub fn measure_searches(reader: &Reader, references: &[MessageRef], directory: &Path) -> Result<()> {
    let by_sender = |sender| Filter { senders: vec![sender], ..Filter::default() };
    let has_sender = |index: usize, sender| references[index].slot.sender == sender;
    let (root_index, middle_index) = ((0..).find_map(get_cited_index).unwrap_or(0), references.len() / 2);
    let [since_micros, until_micros] = [1000, middle_index as u64].map(|index| Some(index * MICROS_PER_MESSAGE));
    let cases: [Case; 7] = [
        ("latest of the busiest sender", by_sender(MemberId(0)), &|index| has_sender(index, MemberId(0))),
        ("latest of a usual sender", by_sender(MemberId(2000)), &|index| has_sender(index, MemberId(2000))),
        ("latest of a quiet sender", by_sender(QUIET_SENDER), &|index| has_sender(index, QUIET_SENDER)),
        ("rare type", Filter { content_types: vec!["image/*".into()], ..Filter::default() }, &|index| {
            get_content_type(index) == "image/png"
        }),
        ("sender and old period", Filter { since_micros, until_micros, ..by_sender(MemberId(2000)) }, &|index| {
            has_sender(index, MemberId(2000)) && (1000..middle_index).contains(&index)
        }),
        (
            "quiet sender and usual type",
            Filter { content_types: vec!["text/plain".into()], ..by_sender(QUIET_SENDER) },
            &|index| has_sender(index, QUIET_SENDER) && get_content_type(index).starts_with("text/"),
        ),
        ("oldest thread", Filter { cited_ids: vec![references[root_index].id], ..Filter::default() }, &|index| {
            get_cited_index(index) == Some(root_index)
        }),
    ];
    for (name, filter, is_match) in cases {
        let indexes = (0..references.len()).rev().filter(|index| is_match(*index)).take(RESULT_COUNT);
        let expected: Vec<_> = indexes.map(|index| references[index].id).collect();
        crate::evict_page_cache(directory)?;
        for cache in ["cold", "warm"] {
            let start = Instant::now();
            ensure!(search_latest(reader, filter.clone())? == expected, "{name} gave a wrong answer");
            println!("search, {name}, {cache}: {} records in {:.1?}", expected.len(), start.elapsed());
        }
    }
    Ok(())
}

fn search_latest(reader: &Reader, mut filter: Filter) -> Result<Vec<MessageId>> {
    if let [id] = filter.cited_ids[..] {
        filter.cited_ids = reader.list_copy_ids(id)?;
    }
    let (mut range, mut ids) = (reader.get_oldest_cursor()..reader.get_end_cursor(), Vec::new());
    loop {
        let options = ReadOptions { max_count: RESULT_COUNT - ids.len(), ..ReadOptions::default() };
        let page = reader.search_entries(range.clone(), &filter, Direction::Backward, options)?;
        for entry in page.entries {
            if let EntryBody::Delivery(delivery) = entry.body {
                ids.push(delivery.header.id());
            }
        }
        if page.is_complete || ids.len() == RESULT_COUNT {
            return Ok(ids);
        }
        range.end = page.next;
    }
}
