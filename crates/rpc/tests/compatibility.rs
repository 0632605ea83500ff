//! Pinned encodings. A failure means that nodes of the previous release would not understand this one.

use bytes::BytesMut;
use log_protocol::{Answer, Command, Reply};
use log_reader::{ReadArchivedRecords, ReadCommitted, ReadOutcome, WaitForCommit};
use node::{Condition, GetStoreLocation, Ping, PingPeer, ReadMetrics, Role, SetStoreProbe};
use rpc::encoding::{decode_value, encode_value};
use rpc::log_stream::{StreamDecoder, StreamEncoder};
use rpc::traffic::PeerZone;
use rpc::{
    Error, Request, compute::*, controller::*, ingress::*, lineage::*, log::*, page::*,
    succession::*,
};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use std::sync::LazyLock;
use types::changes::{CommitSelection, Operation};
use types::{Attestation, Fork, Slru, history::EventGroup, sequences::NameCatalog};

/// Sample values by type name, as JSON. A call's sample is its request and its response. A string
/// that starts with `$` stands for the entry of that name.
static PINNED: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("pinned_messages.json")).unwrap());

fn expand_references(value: &mut Value) {
    match value {
        Value::String(name) if name.starts_with('$') => {
            *value = PINNED[&*name].clone();
            expand_references(value);
        }
        Value::Array(values) => values.iter_mut().for_each(expand_references),
        Value::Object(fields) => fields.values_mut().for_each(expand_references),
        _ => {}
    }
}

/// `actual` may have more fields than `pinned`, which an earlier version ignores.
fn check_superset(path: &str, actual: &Value, pinned: &Value) {
    match (actual, pinned) {
        (Value::Object(_), Value::Object(fields)) => {
            for (name, field) in fields {
                check_superset(&format!("{path}.{name}"), &actual[name], field);
            }
        }
        (Value::Array(actual), Value::Array(pinned)) if actual.len() == pinned.len() => {
            for (index, (actual, pinned)) in actual.iter().zip(pinned).enumerate() {
                check_superset(&format!("{path}[{index}]"), actual, pinned);
            }
        }
        _ => assert_eq!(actual, pinned, "{path} has changed"),
    }
}

fn check_samples<T: Serialize + DeserializeOwned>(name: &str) {
    let mut pinned = PINNED[name].clone();
    expand_references(&mut pinned);
    let decoded: Vec<T> = decode_value(&encode_value(&pinned).unwrap()).unwrap();
    let decoded_again: Vec<T> = decode_value(&encode_value(&decoded).unwrap()).unwrap();
    check_superset(name, &serde_json::to_value(decoded_again).unwrap(), &pinned);
}

#[test]
fn reads_and_writes_every_pinned_field() {
    macro_rules! check_calls {
        ($($name:ident),+) => { $(check_samples::<($name, <$name as Request>::Response)>($name::METHOD);)+ };
    }
    macro_rules! check_types {
        ($($name:ident),+) => { $(check_samples::<$name>(stringify!($name));)+ };
    }
    check_calls! {
        StartCompute, UpdateCompute, StopCompute, ReleaseCompute, HandOverCompute, GetCompute,
        PurgeBranches, WarmStandby, GetHostLoad, ReserveHost,
        PreloadCompute, GetWorkingSet, FindUnchangedPages,
        RereadTenant, ResolveHostName, FindTenantName,
        ReadArchivedRecords, WaitForCommit, ReadMetrics,
        ListComputes, BuildTemplate, CancelQuery, GetComputeSpec, ReadCurrentLog, CallAcceptor,
        ReadStoredFrames, ArchiveLog, ExchangeArchived, ReadCommitted, Ping, OpenBranch,
        GetBootState, GetPages, WaitForIngest, FindCut, ResolveLsn, FlushBranch, CollectGarbage,
        VerifyBranch, CloseBranches, ListChangedBlocks, ResolveChanges, ListEvents, GetActivity,
        GetCacheUsage, GetLogicalSize
    }
    check_calls! {
        DesignateSuccessor, ResolveSuccessors, OpenDesignation, WatchWriter, AttestDesignation,
        PollWriter, AnnounceTakeover, StoreStateCopy, CompleteMove, RevokeCompute
    }
    check_calls! {
        GetStoreLocation, SetStoreProbe, ListPastSequences, GetSequenceExtrema, ListPastNames
    }
    check_calls! { VerifyHorizon, ReadCachedRun }
    check_calls! { HasUnsavedState, EraseTenant }
    check_calls! { PingPeer, ExchangeDestroyedDisks, GetSessionSocket }
    check_calls! { FindTransactionStart }
    check_types! { Attestation, WriterState, HandOverOutcome, NameCatalog, Condition }
    check_types! {
        Command, Reply, Answer, Error, ConnectClient, Admission, BranchSelector, StopMode,
        PeerLog, ReadOutcome, Role, Fork, Slru, Operation, CommitSelection, EventGroup
    }
}

#[test]
fn log_stream_has_pinned_framing_and_skips_an_unknown_variant() {
    const UNKNOWN: &[u8] = b"\0\x10\0\x01\0\0\0\0\0\0\0\xa7Unknown";
    const DELETED: &[u8] = b"\0\x10\0\x02\0\0\0\0\0\0\0\xa7Deleted";
    const REPETITION: &[u8] = b"\x01\0\0";
    const SESSION_PATCH: &[u8] = b"\x01\x02\0\x09\x01";
    let (mut encoder, mut decoder) = (StreamEncoder::new(PeerZone::Same), StreamDecoder::default());
    let mut stream = BytesMut::from(UNKNOWN);
    encoder.encode_reply(2, &Reply::Deleted, &mut stream);
    encoder.encode_reply(2, &Reply::Deleted, &mut stream);
    assert_eq!(stream, [UNKNOWN, DELETED, REPETITION].concat());
    stream.extend_from_slice(SESSION_PATCH);
    for session_id in [2, 2, 0x102] {
        let expected = Some((session_id, Reply::Deleted));
        assert_eq!(decoder.decode_reply(&mut stream).unwrap(), expected);
    }
    assert!(stream.is_empty());
}
