//! The four calls that the directory makes to a member of etcd.

use futures_util::{StreamExt, stream};
use prost::Message;
use tokio::sync::oneshot;
use tonic::{
    Request, Streaming, client::Grpc, codegen::http::uri::PathAndQuery, metadata::MetadataValue,
    transport::Channel,
};
use tonic_prost::ProstCodec;

use super::messages::{
    CreateWatch, Range, RangeResponse, Status, Txn, TxnResponse, WatchRequest, WatchResponse,
};
use crate::Error;

#[derive(Clone)]
pub(super) struct Client(Grpc<Channel>);

impl Client {
    pub(super) fn new(channel: Channel) -> Self {
        // A snapshot of a large cluster is more than gRPC's usual 4 MB.
        Self(Grpc::new(channel).max_decoding_message_size(usize::MAX))
    }

    /// A linearizable read.
    pub(super) async fn range(self, range: Range) -> Result<RangeResponse, Error> {
        self.call("/etcdserverpb.KV/Range", range).await
    }

    pub(super) async fn txn(self, txn: Txn) -> Result<TxnResponse, Error> {
        self.call("/etcdserverpb.KV/Txn", txn).await
    }

    pub(super) async fn status(self) -> Result<Status, Error> {
        self.call("/etcdserverpb.Maintenance/Status", ()).await
    }

    /// The watch lasts until the stream and the sender of `ended` are both dropped.
    pub(super) async fn watch(
        mut self,
        create: CreateWatch,
        ended: oneshot::Receiver<()>,
    ) -> Result<Streaming<WatchResponse>, Error> {
        self.0.ready().await.map_err(Error::unreachable)?;
        // The requests last as long as the watch, so no proxy takes the call for done. If they lasted
        // longer, the call would never be reset, and etcd would go on sending to it.
        let requests =
            stream::iter([WatchRequest { create }]).chain(stream::pending().take_until(ended));
        let requests = needing_a_leader(requests);
        let path = PathAndQuery::from_static("/etcdserverpb.Watch/Watch");
        let answer = self.0.streaming(requests, path, ProstCodec::default()).await;
        Ok(answer.map_err(unreachable)?.into_inner())
    }

    async fn call<Q, A>(mut self, path: &'static str, request: Q) -> Result<A, Error>
    where
        Q: Message + 'static,
        A: Message + Default + 'static,
    {
        self.0.ready().await.map_err(Error::unreachable)?;
        let path = PathAndQuery::from_static(path);
        let answer = self.0.unary(needing_a_leader(request), path, ProstCodec::default()).await;
        Ok(answer.map_err(unreachable)?.into_inner())
    }
}

/// Makes a member that is cut off from its leader fail at once, rather than wait.
fn needing_a_leader<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
    request
}

pub(super) fn unreachable(status: tonic::Status) -> Error {
    match std::error::Error::source(&status) {
        None => Error::Unreachable(status.message().into()),
        Some(_) => Error::unreachable(status),
    }
}
