//! Expected failures for the README's known issues.

use rubicon_network::Channel;
use rubicon_types::{Header, ShardId, TICK_MS};

use super::fixture::{Fixture, START_MS};
use crate::{
    machine::{Event, Reply},
    message::Submission,
    schedule::TERM_LENGTH,
};

/// known-22: a validator requires a block at its owner's deadline even if it had no free slot to
/// forward it. The owner can therefore withhold the certificate from the leader alone.
#[test]
#[should_panic(expected = "an honest leader is refused for a certificate that it was never sent")]
fn withheld_certificate_does_not_end_an_honest_term() {
    // Each of 256 validators forwards two shards at a time.
    let mut fixture = Fixture::start_voting_among(1, 256);
    // Shard 0 stops after ten ticks, until a block replaces its owner.
    let (view, block, headers) = (1..TERM_LENGTH)
        .find_map(|view| {
            let (parent, time_ms) = (fixture.get_state(), START_MS + (view - 1) * TICK_MS);
            let create_header = |shard| Header {
                chain_time_ms: time_ms,
                ..fixture.create_header(shard)
            };
            let headers = Vec::from_iter((usize::from(view > 10)..4).map(create_header));
            let block = fixture.create_block_at(&parent, view, time_ms, headers.clone());
            if block.state.shards[0].term > 0 {
                return Some((view, block, headers));
            }
            fixture.handle_event(Event::BlockAdopted(block));
            None
        })
        .unwrap();
    let timeout_at_ms = (fixture.get_state()).find_timeout_time_ms(ShardId(0), &block.state);
    fixture.advance_to(timeout_at_ms.unwrap() - START_MS - 200);
    for header in headers.into_iter().chain([fixture.create_header(0)]) {
        fixture.receive_certificates(0, vec![fixture.certify_header(header)]);
    }
    fixture.request_verification(view, &block.block.block);
    let (_, replies) = fixture.wait_until(Fixture::take_replies);
    let submissions = fixture.take_messages::<Submission>(Channel::Submission);
    let is_forwarded = submissions.iter().any(|(_, submission)| {
        matches!(submission, Submission::Certificates(certificates)
            if certificates.iter().any(|certified| certified.header.shard == ShardId(0)))
    });
    assert!(!submissions.is_empty());
    assert!(
        is_forwarded || replies[0] == Reply::Verdict(true),
        "an honest leader is refused for a certificate that it was never sent"
    );
}
