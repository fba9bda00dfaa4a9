//! Measures signature verification with Zipf-distributed senders, in microseconds per signature.
//!
//! Run with `cargo run --release -p nuhaven-proto --example verify_benchmark`.

use std::time::Instant;

use nuhaven_proto::keys::NodeKey;
use nuhaven_proto::message::{Draft, Header};
use nuhaven_proto::verify::{BatchVerifier, SignedId, Verifier};
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex};
use rand_chacha::ChaCha12Rng;

const MEMBER_COUNT: usize = 3_000;
const SIGNATURE_COUNT: usize = 2_400;
const ROUND_COUNT: usize = 7;

/// The baseline: the batch verifier of `ed25519-zebra`, then single verification if the batch fails.
struct ZebraVerifier(ChaCha12Rng);

impl Verifier for ZebraVerifier {
    fn verify_signed_ids(&mut self, batch: &[SignedId]) -> Vec<bool> {
        use ed25519_zebra::{Signature, VerificationKeyBytes, batch};
        let items = batch.iter().map(|SignedId { key, id, signature }| {
            batch::Item::from((VerificationKeyBytes::from(*key), Signature::from(*signature), id))
        });
        let mut verifier = batch::Verifier::new();
        items.clone().for_each(|item| verifier.queue(item));
        if verifier.verify(&mut self.0).is_ok() {
            return vec![true; batch.len()];
        }
        items.map(|item| item.verify_single().is_ok()).collect()
    }
}

fn sign_header(key: &NodeKey, rng: &mut ChaCha12Rng) -> Header {
    let draft = Draft { timestamp_micros: rng.random(), ..Draft::default() };
    draft.sign(key).expect("an empty message is valid").header().clone()
}

fn measure_micros(
    verifier: &mut dyn Verifier,
    items: &[([u8; 32], Header)],
    batch_size: usize,
    expected: &[bool],
) -> f64 {
    let items: Vec<_> = items.iter().map(|(key, header)| (*key, header)).collect();
    let start = Instant::now();
    let results: Vec<bool> = items.chunks(batch_size).flat_map(|batch| verifier.verify_signatures(batch)).collect();
    let elapsed = start.elapsed();
    assert_eq!(results, expected);
    elapsed.as_secs_f64() * 1e6 / items.len() as f64
}

fn main() {
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    let keys: Vec<_> = (0..MEMBER_COUNT).map(|_| NodeKey::from_seed(rng.random())).collect();
    let forger = NodeKey::from_seed(rng.random());
    let senders = WeightedIndex::new((1..=MEMBER_COUNT).map(|rank| 1.0 / rank as f64)).expect("weights are positive");
    let mut verifiers: [Box<dyn Verifier>; 3] = [
        Box::new(ZebraVerifier(ChaCha12Rng::seed_from_u64(2))),
        Box::new(BatchVerifier::new_portable(rng.random())),
        Box::new(BatchVerifier::new(rng.random())),
    ];
    let first_items: Vec<_> = keys.iter().map(|key| (key.public_keys().signing, sign_header(key, &mut rng))).collect();
    let cold =
        verifiers.each_mut().map(|verifier| measure_micros(&mut **verifier, &first_items, 40, &[true; MEMBER_COUNT]));
    println!("Median (minimum-maximum) of {ROUND_COUNT} alternating rounds\n");
    println!("| Batch size | Invalid | ed25519-zebra | Portable | Selected |\n|---|---|---|---|---|");
    println!("| 40, uncached distinct keys, one round | 0 | {:.2} | {:.2} | {:.2} |", cold[0], cold[1], cold[2]);

    for (batch_size, invalid_count) in
        [(1, 0), (2, 0), (5, 0), (10, 0), (20, 0), (40, 0), (60, 0), (100, 0), (240, 0), (40, 1), (40, 8), (40, 40)]
    {
        let expected: Vec<bool> = (0..SIGNATURE_COUNT).map(|index| index % batch_size >= invalid_count).collect();
        let mut timings = [[0.0; ROUND_COUNT]; 3];
        for round in 0..ROUND_COUNT {
            let create_item = |is_valid: &bool| {
                let sender = rng.sample(&senders);
                (first_items[sender].0, sign_header(if *is_valid { &keys[sender] } else { &forger }, &mut rng))
            };
            let items: Vec<_> = expected.iter().map(create_item).collect();
            for (verifier, timings) in verifiers.iter_mut().zip(&mut timings) {
                timings[round] = measure_micros(&mut **verifier, &items, batch_size, &expected);
            }
        }
        let cells = timings.map(|mut timings| {
            timings.sort_by(f64::total_cmp);
            format!("{:.2} ({:.2}-{:.2})", timings[ROUND_COUNT / 2], timings[0], timings[ROUND_COUNT - 1])
        });
        println!("| {batch_size} | {invalid_count} | {} |", cells.join(" | "));
    }
}
