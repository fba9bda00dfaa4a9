//! Differential tests of both back ends against `ed25519-zebra`, the reference implementation of ZIP 215.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha512};

use super::*;
use crate::keys::NodeKey;
use crate::message::{Content, Draft};

fn verify_with_reference(item: &SignedId) -> bool {
    let key = ed25519_zebra::VerificationKey::try_from(item.key);
    key.and_then(|key| key.verify(&item.signature.into(), &item.id)).is_ok()
}

/// Returns the number of valid signatures.
fn assert_matches_reference(items: &[SignedId]) -> usize {
    let expected: Vec<bool> = items.iter().map(verify_with_reference).collect();
    for batch_size in [1, 2, 7, 8, 9, 41, 600] {
        let seed = [batch_size as u8; 32];
        for mut verifier in [BatchVerifier::new(seed), BatchVerifier::new_portable(seed)] {
            let actual: Vec<bool> =
                items.chunks(batch_size).flat_map(|batch| verifier.batcher.verify_batch(batch)).collect();
            assert_eq!(actual, expected, "batch_size {batch_size}");
        }
    }
    expected.iter().filter(|is_valid| **is_valid).count()
}

fn join_signature(nonce_point: [u8; 32], response: [u8; 32]) -> [u8; 64] {
    [nonce_point, response].as_flattened().try_into().unwrap()
}

/// Signs with one of 20 secrets, and adds the torsion points with the given indexes to the key and to `R`.
fn create_signature(rng: &mut ChaCha8Rng, key_torsion: usize, nonce_torsion: usize) -> SignedId {
    let secret = Scalar::from_bytes_mod_order([rng.random_range(1..=20); 32]);
    let nonce = Scalar::from_bytes_mod_order(rng.random());
    let key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[key_torsion]).compress().0;
    let nonce_point = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[nonce_torsion]).compress().0;
    let id = rng.random();
    let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest([nonce_point, key, id].as_flattened()).into());
    SignedId { key, id, signature: join_signature(nonce_point, (nonce + challenge * secret).to_bytes()) }
}

/// The torsion points and every `y` from p - 1 to 2^255 - 1, each with both sign bits.
fn list_boundary_encodings() -> Vec<[u8; 32]> {
    let large = (0xec..=0xff).map(|first| std::array::from_fn(|index| if index == 0 { first } else { 0xff }));
    let mut encodings = std::collections::BTreeSet::new();
    for mut encoding in EIGHT_TORSION.iter().map(|point| point.compress().0).chain(large) {
        encodings.insert(encoding);
        encoding[31] ^= 0x80;
        encodings.insert(encoding);
    }
    encodings.into_iter().collect()
}

fn combine_encodings(encodings: &[[u8; 32]]) -> Vec<SignedId> {
    let create_item = |key, nonce_point| SignedId { key, id: [7; 32], signature: join_signature(nonce_point, [0; 32]) };
    encodings.iter().flat_map(|key| encodings.iter().map(move |point| create_item(*key, *point))).collect()
}

pub fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings = list_boundary_encodings();
    encodings.retain(|encoding| CompressedEdwardsY(*encoding).decompress().is_some_and(|point| point.is_small_order()));
    encodings
}

/// Reports the calling test as skipped if the processor lacks the instructions.
#[cfg(target_arch = "x86_64")]
pub(super) fn detect_ifma() -> Option<ifma::Ifma> {
    use std::io::Write;
    let backend = ifma::Ifma::detect();
    if backend.is_none() {
        // The test runner captures `eprintln!`, but not a direct write.
        let name = std::thread::current().name().unwrap_or_default().to_owned();
        writeln!(std::io::stderr(), "SKIPPED {name}: the processor lacks AVX-512 IFMA").unwrap();
    }
    backend
}

#[test]
fn all_196_small_order_cases_are_valid() {
    let items = combine_encodings(&list_small_order_encodings());
    assert_eq!((items.len(), assert_matches_reference(&items)), (196, 196));
}

#[test]
fn other_non_canonical_points_do_not_verify() {
    assert_eq!(assert_matches_reference(&combine_encodings(&list_boundary_encodings())), 196);
}

#[test]
fn mixed_order_keys_and_nonces_are_valid() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let items: Vec<_> = (0..128).map(|index| create_signature(&mut rng, index % 8, index / 8 % 8)).collect();
    assert_eq!(assert_matches_reference(&items), 128);
}

#[test]
fn non_canonical_response_is_invalid() {
    let valid = create_signature(&mut ChaCha8Rng::seed_from_u64(2), 0, 0);
    // Adds the group order, which is the encoding of -1 plus a carry.
    let (mut shifted, mut carry) = (valid, true);
    for (byte, addend) in shifted.signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
    assert_eq!(assert_matches_reference(&[valid, shifted]), 1);
}

#[test]
fn errors_that_cancel_in_an_unweighted_sum_are_invalid() {
    let valid = create_signature(&mut ChaCha8Rng::seed_from_u64(3), 0, 0);
    let items = [Scalar::ONE, -Scalar::ONE].map(|offset| {
        let mut item = valid;
        let response = Scalar::from_bytes_mod_order(*item.signature.last_chunk().unwrap()) + offset;
        item.signature[32..].copy_from_slice(response.as_bytes());
        item
    });
    assert_eq!(assert_matches_reference(&items), 0);
}

#[test]
fn every_flipped_bit_is_located_among_valid_signatures() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    let mut items: Vec<_> = (0..3_000).map(|_| create_signature(&mut rng, 0, 0)).collect();
    for (bit, item) in items.iter_mut().take(1_024).enumerate() {
        *item.key.iter_mut().chain(&mut item.id).chain(&mut item.signature).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
    }
    items.shuffle(&mut rng);
    assert_eq!(assert_matches_reference(&items), 3_000 - 1_024);
}

#[test]
fn portable_back_end_matches_the_reference_on_random_batches() {
    compare_random_batches(BatchVerifier::new_portable([6; 32]), 3_000);
}

#[cfg(target_arch = "x86_64")]
#[test]
fn vectorized_back_end_matches_the_reference_on_random_batches() {
    let Some(backend) = detect_ifma() else { return };
    compare_random_batches(BatchVerifier { batcher: Box::new(Batcher::new(backend, [6; 32])) }, 10_000);
}

#[test]
#[ignore = "takes several minutes; run it after a change to the group arithmetic"]
fn million_random_signatures_match_the_reference() {
    compare_random_batches(BatchVerifier::new([6; 32]), 1_000_000);
}

/// Mixes repeated keys, torsion components, boundary encodings and flipped bits, in batches of 1 to 300.
fn compare_random_batches(mut verifier: BatchVerifier, signature_count: usize) {
    let (mut rng, encodings) = (ChaCha8Rng::seed_from_u64(6), list_boundary_encodings());
    // Returns an encoding and the discrete logarithm of its prime-order part, or zero for a boundary encoding.
    let generate_point = |rng: &mut ChaCha8Rng, boundary_probability| {
        if rng.random_bool(boundary_probability) {
            return (encodings[rng.random_range(0..encodings.len())], Scalar::ZERO);
        }
        let scalar = Scalar::from_bytes_mod_order(rng.random());
        ((EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[rng.random_range(0..8)]).compress().0, scalar)
    };
    let mut counts = [0; 2];
    while counts[0] + counts[1] < signature_count {
        let fault_probability = [0.0, 0.01, 0.3][rng.random_range(0..3)];
        let (mut key, mut secret) = generate_point(&mut rng, fault_probability);
        let mut batch = Vec::new();
        for _ in 0..=rng.random_range(0..300) >> rng.random_range(0..6) {
            if rng.random() {
                (key, secret) = generate_point(&mut rng, fault_probability);
            }
            let ((nonce_point, nonce), id) = (generate_point(&mut rng, fault_probability), rng.random());
            let hash = Sha512::digest([nonce_point, key, id].as_flattened());
            let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            let mut signature = join_signature(nonce_point, response.to_bytes());
            signature[rng.random_range(0..64)] ^=
                u8::from(rng.random_bool(fault_probability)) << rng.random_range(0..8);
            batch.push(SignedId { key, id, signature });
        }
        for (item, is_valid) in batch.iter().zip(verifier.batcher.verify_batch(&batch)) {
            assert_eq!(is_valid, verify_with_reference(item), "{item:?}");
            counts[usize::from(is_valid)] += 1;
        }
    }
    println!("invalid and valid signatures: {counts:?}");
    assert!(counts.iter().all(|count| *count > signature_count / 10));
}

#[cfg(target_arch = "x86_64")]
#[test]
fn vector_arithmetic_matches_dalek_on_boundary_points_and_scalars() {
    use batch::Backend;
    let Some(backend) = detect_ifma() else { return };
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    let mut encodings = list_boundary_encodings();
    encodings.extend((0..200).map(|_| rng.random::<[u8; 32]>()));
    for (encoding, key) in encodings.iter().zip(backend.decode_keys(&encodings)) {
        let reference = CompressedEdwardsY(*encoding).decompress();
        assert_eq!(key.is_some(), reference.is_some());
        let Some((key, reference)) = key.zip(reference) else { continue };
        for byte in [0, 0x77, 0x78, 0x80, 0x88, 0xff, rng.random()] {
            let weight = u128::from_le_bytes([byte; 16]) & u128::MAX >> 1;
            for scalar in [Scalar::from(weight + 1), -Scalar::from(weight), -Scalar::ONE] {
                let expected = EdwardsPoint::mul_base(&scalar) + reference * scalar + reference * Scalar::from(weight);
                let inverse = backend.decode_points(&[(-expected).compress().0])[0].unwrap();
                let sum = backend.sum_products(scalar, &[(scalar, &key)], &[(weight, &key[0]), (1, &inverse)]);
                // SAFETY: `backend` proves processor support.
                assert_eq!(unsafe { sum.find_identity_lanes() }, u8::MAX);
            }
        }
    }
}

#[test]
fn message_verifies_only_with_its_key_and_payload() {
    let [key, other_key] = [1, 2].map(|seed| NodeKey::from_seed([seed; 32]));
    let content = Content { payload: "road closed".into(), ..Content::default() };
    let message = Draft { content, ..Draft::default() }.sign(&key).unwrap();
    let mut verifier = BatchVerifier::new([0; 32]);
    let batch = [key, other_key].map(|key| (key.public_keys().signing, message.header()));
    assert_eq!(verifier.verify_signatures(&batch), [true, false]);
    assert!(verifier.verify_signatures(&[]).is_empty());
    assert!(verifier.verify_payload(&message));
    let mut bytes = message.bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    assert!(!verifier.verify_payload(&Message::decode(bytes.into()).unwrap()));
}
