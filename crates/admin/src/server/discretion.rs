//! Keeps the game's words, which may quote a state, from the tokens that may see no state.

use axum::{
    body::{Body, to_bytes},
    response::Response,
};
use decant_core::api::quoting::without_the_games_words;
use serde_json::Value;

pub(super) async fn without_states(response: Response) -> Response {
    let (mut head, body) = response.into_parts();
    let mut bytes = to_bytes(body, usize::MAX).await.expect("every answer is in memory");
    if str::from_utf8(&bytes).is_ok_and(|text| text.contains('⟦'))
        && let Ok(mut value) = serde_json::from_slice(&bytes)
    {
        shorten(&mut value);
        bytes = value.to_string().into();
        head.headers.remove(hyper::header::CONTENT_LENGTH);
    }
    Response::from_parts(head, Body::from(bytes))
}

fn shorten(value: &mut Value) {
    match value {
        Value::String(text) => without_the_games_words(text).into_iter().for_each(|it| *text = it),
        Value::Array(items) => items.iter_mut().for_each(shorten),
        Value::Object(fields) => fields.values_mut().for_each(shorten),
        _ => {}
    }
}
