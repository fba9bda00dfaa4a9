//! Times filters and threads, and compares each result with the generated workload.

use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use nuhaven_proto::message::{AttributeFilter, AttributeValues, Priority};
use nuhaven_proto::types::{MemberId, MessageId, MessageRef};
use nuhaven_store::{Direction, EntryBody, Filter, ReadOptions, Reader};

use crate::workload::{
    MICROS_PER_MESSAGE, QUIET_SENDER, get_bbox, get_cited_index, get_content_type, get_priority, get_subject,
};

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
        measure_search(reader, name, &filter, RESULT_COUNT, &expected, directory)?;
    }
    Ok(())
}

/// Each search covers the whole log. Among 10 million records, each has about 100 matches.
pub fn measure_attribute_searches(reader: &Reader, references: &[MessageRef], directory: &Path) -> Result<()> {
    let by_subject = |pattern: &str| AttributeFilter { subjects: vec![pattern.into()], ..AttributeFilter::default() };
    let by_circle = |text: &str| text.parse().map(|near| AttributeFilter { near: Some(near), ..Default::default() });
    for (name, attributes) in [
        ("subject", by_subject("road/123/8")),
        ("subject prefix", by_subject("fire/123/97*")),
        ("urgent", AttributeFilter { min_priority: Priority::Urgent, ..AttributeFilter::default() }),
        ("bbox", AttributeFilter { bbox: Some("150,-35,150.03,-34.965".parse()?), ..AttributeFilter::default() }),
        ("near, sparse area", by_circle("-29.5,150.5,4400")?),
        ("near, dense latitude", by_circle("-33,151.5,1000")?),
        (
            "near, a quarter of the subjects",
            AttributeFilter { near: by_circle("-35,150,4500")?.near, ..by_subject("road/*") },
        ),
    ] {
        let is_match = |&index: &usize| {
            let (subject, priority, bbox) = (get_subject(index), get_priority(index), get_bbox(index));
            attributes.matches(&AttributeValues { subject: Some(&subject), priority, bbox, ..Default::default() })
        };
        let expected = Vec::from_iter((0..references.len()).rev().filter(is_match).map(|index| references[index].id));
        measure_search(reader, name, &Filter { attributes, ..Filter::default() }, usize::MAX, &expected, directory)?;
    }
    Ok(())
}

fn measure_search(
    reader: &Reader,
    name: &str,
    filter: &Filter,
    max_count: usize,
    expected: &[MessageId],
    directory: &Path,
) -> Result<()> {
    crate::evict_page_cache(directory)?;
    for cache in ["cold", "warm", "warm", "warm"] {
        let start = Instant::now();
        ensure!(search_latest(reader, filter.clone(), max_count)? == expected, "{name} gave a wrong answer");
        println!("search, {name}, {cache}: {} records in {:.1?}", expected.len(), start.elapsed());
    }
    Ok(())
}

fn search_latest(reader: &Reader, mut filter: Filter, max_count: usize) -> Result<Vec<MessageId>> {
    if let [id] = filter.cited_ids[..] {
        filter.cited_ids = reader.list_copy_ids(id)?;
    }
    let (mut range, mut ids) = (reader.get_oldest_cursor()..reader.get_end_cursor(), Vec::new());
    loop {
        let options = ReadOptions { max_count: max_count - ids.len(), ..ReadOptions::default() };
        let page = reader.search_entries(range.clone(), &filter, Direction::Backward, options)?;
        for entry in page.entries {
            if let EntryBody::Delivery(delivery) = entry.body {
                ids.push(delivery.header.id());
            }
        }
        if page.is_complete || ids.len() == max_count {
            return Ok(ids);
        }
        range.end = page.next;
    }
}
