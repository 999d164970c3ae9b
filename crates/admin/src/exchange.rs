//! One request and its answer. Only silence is timed, so a large body may take as long as its link needs.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::stream;
use http_body_util::{BodyExt, StreamBody, combinators::BoxBody};
use hyper::{Request, StatusCode, body::Frame, header};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{self, connect::HttpConnector};
use tokio::{sync::Notify, time::timeout};

use crate::ClientError;

const PIECE_BYTES: usize = 64 << 10;

pub(crate) type Http = legacy::Client<HttpsConnector<HttpConnector>, BoxBody<Bytes, Infallible>>;

pub(crate) async fn exchange(
    http: &Http,
    address: &str,
    request: Request<Bytes>,
    patience: Duration,
) -> Result<(StatusCode, Bytes), ClientError> {
    let progress = Arc::new(Notify::new());
    let exchange = async {
        let response =
            http.request(in_pieces(request, progress.clone())).await.map_err(|error| {
                let (why, never_sent) = (cause(&error), error.is_connect());
                ClientError::Unreachable { address: address.into(), why, never_sent }
            })?;
        let status = response.status();
        let body = response.into_body().map_frame(|frame| {
            progress.notify_one();
            frame
        });
        let body =
            body.collect().await.map_err(|it| ClientError::no_answer(address, cause(&it)))?;
        Ok((status, body.to_bytes()))
    };
    let silence = async { while timeout(patience, progress.notified()).await.is_ok() {} };
    tokio::select! {
        biased;
        answer = exchange => answer,
        () = silence => Err(ClientError::no_answer(address, format!("it was silent for {patience:?}"))),
    }
}

/// The connection takes the next piece only as it gets rid of earlier ones.
fn in_pieces(
    mut request: Request<Bytes>,
    progress: Arc<Notify>,
) -> Request<BoxBody<Bytes, Infallible>> {
    let length = request.body().len();
    request.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    request.map(|mut rest| {
        let pieces = std::iter::from_fn(move || {
            progress.notify_one();
            (!rest.is_empty()).then(|| Ok(Frame::data(rest.split_to(rest.len().min(PIECE_BYTES)))))
        });
        StreamBody::new(stream::iter(pieces)).boxed()
    })
}

/// The innermost cause, since the outer ones only say "client error".
fn cause(mut error: &dyn std::error::Error) -> String {
    while let Some(inner) = error.source() {
        error = inner;
    }
    error.to_string()
}
