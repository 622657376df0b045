//! The few calls of etcd's gRPC API that the driver makes. The field numbers are those of etcd's
//! `rpc.proto`; writing them out saves a dependency on `protoc`.

use anyhow::Result;
use prost::Message;
use tonic::client::Grpc;
use tonic::transport::Channel;

const TARGET_MOD_REVISION: i32 = 2;

#[derive(Message)]
pub struct Header {
    #[prost(uint64, tag = "2")]
    member_id: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
}

/// Equality is the default comparison.
#[derive(Message)]
struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes, tag = "3")]
    key: Vec<u8>,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
}

#[derive(Message)]
pub struct Put {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    pub value: Vec<u8>,
}

#[derive(Message)]
struct Operation {
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
}

#[derive(Message)]
struct Txn {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<Operation>,
}

#[derive(Message)]
pub struct TxnResponse {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(bool, tag = "2")]
    succeeded: bool,
}

#[derive(Message)]
struct Range {
    #[prost(bytes, tag = "1")]
    key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    range_end: Vec<u8>,
}

#[derive(Message)]
pub struct KeyValue {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes, tag = "5")]
    pub value: Vec<u8>,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = "2")]
    kvs: Vec<KeyValue>,
}

#[derive(Message)]
pub struct Status {
    #[prost(message, required, tag = "1")]
    header: Header,
    #[prost(string, tag = "2")]
    pub version: String,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

impl Status {
    pub fn leads(&self) -> bool {
        self.leader == self.header.member_id
    }
}

/// Sets `key` to `value` if it was last changed at `revision`, which is 0 for a new key.
pub struct Swap {
    pub key: Vec<u8>,
    pub revision: i64,
    pub value: Vec<u8>,
}

#[derive(Clone)]
pub struct Client(Grpc<Channel>);

impl Client {
    pub async fn connect(url: &str) -> Result<Self> {
        let channel = Channel::from_shared(url.to_owned())?.connect().await?;
        Ok(Self(Grpc::new(channel).max_decoding_message_size(usize::MAX)))
    }

    pub async fn status(self) -> Result<Status> {
        self.call("/etcdserverpb.Maintenance/Status", ()).await
    }

    /// One transaction. Returns the new revision, or none if a comparison failed.
    pub async fn swap(self, swaps: Vec<Swap>) -> Result<Option<i64>> {
        let halves = swaps.into_iter().map(|Swap { key, revision, value }| {
            let (target, mod_revision) = (TARGET_MOD_REVISION, Some(revision));
            let compare = Compare { target, key: key.clone(), mod_revision };
            (compare, Operation { put: Some(Put { key, value }) })
        });
        let (compare, success) = halves.unzip();
        let done: TxnResponse = self.call("/etcdserverpb.KV/Txn", Txn { compare, success }).await?;
        Ok(done.succeeded.then_some(done.header.revision))
    }

    /// A linearizable read of every key, in order.
    pub async fn read_all(self) -> Result<Vec<KeyValue>> {
        let everything = Range { key: vec![0], range_end: vec![0] };
        let found: RangeResponse = self.call("/etcdserverpb.KV/Range", everything).await?;
        Ok(found.kvs)
    }

    pub async fn call<R: Message + Default + 'static>(
        mut self,
        path: &str,
        request: impl Message + 'static,
    ) -> Result<R> {
        self.0.ready().await?;
        let codec = tonic_prost::ProstCodec::default();
        Ok(self.0.unary(tonic::Request::new(request), path.parse()?, codec).await?.into_inner())
    }
}
