//! Measures the CPU costs behind `journal/decisions/network/network.md`: the loopback transport, two ciphers, and
//! Reed-Solomon coding for 150 recipients. Both ends run on one thread, so elapsed time is their CPU.

use std::hint::black_box;
use std::time::{Duration, Instant};

use aws_lc_rs::aead::{self, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use commonware_cryptography::reed_solomon::{Decoder, Encoder};
use rubicon_network::{Channel, Identity, Network};
use rubicon_runtime::Runtime;
use rubicon_types::{Hash, NodeEntry, NodeId, Role, SecretKey, Topology};
use tokio::net::TcpListener;

const CHANNEL: Channel = Channel::Batch;
const REPETITION_COUNT: usize = 5;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    measure_transport().await;
    for (name, algorithm) in [
        ("AES-256-GCM", &aead::AES_256_GCM),
        ("ChaCha20-Poly1305", &aead::CHACHA20_POLY1305),
    ] {
        let key = LessSafeKey::new(UnboundKey::new(algorithm, &[1; 32]).unwrap());
        let mut record = vec![0; 125_000];
        measure_function(&format!("{name}, encrypt 1 MB"), || {
            for _ in 0..8 {
                let nonce = Nonce::assume_unique_for_key([0; 12]);
                let _ = black_box(key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut record));
            }
        });
    }
    for message_bytes in [10_000, 100_000, 1_000_000] {
        measure_erasure_coding(message_bytes);
    }
}

fn print_range(name: &str, mut samples: Vec<Duration>) {
    samples.sort();
    println!(
        "{name}: median {:.1?}, range {:.1?} to {:.1?}",
        samples[samples.len() / 2],
        samples[0],
        samples[samples.len() - 1]
    );
}

fn measure_function(name: &str, mut function: impl FnMut()) {
    const CALL_COUNT: u32 = 50;
    let measure_sample = |_| {
        let started_at = Instant::now();
        (0..CALL_COUNT).for_each(|_| function());
        started_at.elapsed() / CALL_COUNT
    };
    print_range(name, (0..REPETITION_COUNT).map(measure_sample).collect());
}

async fn measure_transport() {
    let runtime = Runtime::for_tokio(1);
    let (mut nodes, mut endpoints) = (Vec::new(), Vec::new());
    for index in 0..2 {
        let (listener, secret_key) = (
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
            SecretKey::generate(),
        );
        nodes.push(NodeEntry {
            peer_address: listener.local_addr().unwrap().to_string(),
            ..NodeEntry::new(
                index.to_string(),
                Role::Collator { index: 0 },
                secret_key.public_key(),
            )
        });
        endpoints.push((
            Identity {
                chain_id: Hash::ZERO,
                local_id: NodeId(index),
                secret_key,
            },
            listener,
        ));
    }
    let topology = Topology::new(nodes);
    let start_network = |(identity, listener)| {
        Network::from_listener(&runtime, identity, &topology, listener).unwrap()
    };
    let networks: Vec<_> = endpoints.into_iter().map(start_network).collect();
    let mut inbox = networks[1].register(CHANNEL);
    for (message_bytes, burst_length, burst_count) in
        [(100, 1, 5_000), (100, 100, 300), (1_000_000, 1, 200)]
    {
        let payload = Bytes::from(vec![1; message_bytes]);
        let mut samples = Vec::new();
        for _ in 0..REPETITION_COUNT {
            // Refills the channel's budget.
            runtime.sleep(Duration::from_secs(2)).await;
            let started_at = Instant::now();
            for _ in 0..burst_count {
                (0..burst_length)
                    .for_each(|_| networks[0].send(NodeId(1), CHANNEL, payload.clone()));
                for _ in 0..burst_length {
                    inbox.recv().await;
                }
            }
            samples.push(started_at.elapsed() / (burst_length * burst_count));
        }
        print_range(
            &format!("send and receive {message_bytes} bytes, in bursts of {burst_length}"),
            samples,
        );
    }
}

/// Any 100 of 150 chunks restore the message, which tolerates 49 failed recipients.
fn measure_erasure_coding(message_bytes: usize) {
    const ORIGINAL_COUNT: usize = 100;
    const RECOVERY_COUNT: usize = 50;
    let (message, chunk_bytes) = (vec![7; message_bytes], message_bytes / ORIGINAL_COUNT);
    let mut encoder = Encoder::new(ORIGINAL_COUNT, RECOVERY_COUNT, chunk_bytes).unwrap();
    let mut recovery_chunks = Vec::new();
    measure_function(
        &format!("Reed-Solomon, encode {message_bytes} bytes"),
        || {
            message
                .chunks(chunk_bytes)
                .for_each(|chunk| encoder.add_original_shard(chunk).unwrap());
            let result = encoder.encode().unwrap();
            recovery_chunks = (0..RECOVERY_COUNT)
                .map(|index| result.recovery(index).unwrap().to_vec())
                .collect();
        },
    );
    let mut decoder = Decoder::new(ORIGINAL_COUNT, RECOVERY_COUNT, chunk_bytes).unwrap();
    measure_function(
        &format!("Reed-Solomon, decode {message_bytes} bytes"),
        || {
            for (index, chunk) in message.chunks(chunk_bytes).enumerate().skip(RECOVERY_COUNT) {
                decoder.add_original_shard(index, chunk).unwrap();
            }
            for (index, chunk) in recovery_chunks.iter().enumerate() {
                decoder.add_recovery_shard(index, chunk).unwrap();
            }
            black_box(decoder.decode().unwrap());
        },
    );
    measure_function(&format!("BLAKE3, hash {message_bytes} bytes"), || {
        black_box(Hash::of(black_box(&message)));
    });
}
