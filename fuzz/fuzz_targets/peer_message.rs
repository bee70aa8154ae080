//! The payloads that consensus, replicas and archivers exchange.

#![no_main]

use rubicon_archive::protocol::{
    ArchiveProgress, ArchiverReport, HistoryRequest, HistoryResponse, MasterBlocks,
};
use rubicon_fuzz::decode_canonical;
use rubicon_replica::protocol::{
    BlockResponse, ChunkPiece, CompactSlice, Probe, Proposal, Request, Response, SnapshotOffer,
};

fn check_input(bytes: &[u8]) {
    assert!(rubicon_consensus::fuzzing::reencode_messages(bytes).all(|encoding| encoding == bytes));
    decode_canonical::<Proposal>(bytes);
    rubicon_replica::protocol::decode_proposal_message(&bytes.to_vec().into());
    decode_canonical::<Request>(bytes);
    decode_canonical::<Response<BlockResponse>>(bytes);
    decode_canonical::<Response<Vec<Option<CompactSlice>>>>(bytes);
    decode_canonical::<Response<SnapshotOffer>>(bytes);
    decode_canonical::<Response<ChunkPiece>>(bytes);
    decode_canonical::<HistoryRequest>(bytes);
    decode_canonical::<HistoryResponse<MasterBlocks>>(bytes);
    decode_canonical::<ArchiveProgress>(bytes);
    decode_canonical::<ArchiverReport>(bytes);
    decode_canonical::<Probe>(bytes);
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| check_input(bytes));
