//! Lists a bucket page by page.
//!
//! The library takes any XML for a page, and a page without a token for the last. So each is checked before the library reads it.

use std::{collections::HashSet, sync::Arc};

use async_trait::async_trait;
use decant_names::Names;
use object_store::client::{DnsFuture, DnsResolver};
use object_store::{
    ClientOptions,
    aws::AmazonS3,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
    list::{PaginatedListOptions, PaginatedListStore},
};
use serde::Deserialize;

use super::Entry;
use crate::{Error, patience::Patience};

/// The objects under `root` whose keys start with `prefix`.
pub(crate) async fn list(
    store: &AmazonS3,
    patience: &Patience,
    root: &str,
    prefix: &str,
) -> Result<Vec<Entry>, Error> {
    let (mut found, mut page_token, mut tokens) = (Vec::new(), None, HashSet::new());
    loop {
        let options = PaginatedListOptions { page_token, ..PaginatedListOptions::default() };
        let (store, whole) = (store.clone(), format!("{root}{prefix}"));
        let call = async move { Ok(store.list_paginated(Some(&whole), options).await?) };
        let page = patience.limit(call).await?;
        found.extend(page.result.objects.iter().filter_map(|object| {
            let key = object.location.as_ref().strip_prefix(root)?;
            key.starts_with(prefix).then(|| (key.to_owned(), object.size))
        }));
        let Some(token) = page.page_token.filter(|it| !it.is_empty()) else { return Ok(found) };
        if !tokens.insert(token.clone()) {
            return Err(Error::Unreachable("its listing goes round in circles".into()));
        }
        page_token = Some(token);
    }
}

#[derive(Debug)]
struct Resolver;

impl DnsResolver for Resolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move { Ok(Names::of_process().shuffled_addresses_of(&host).await?) })
    }
}

/// Gives the library its usual client, with the check of pages and with [`Names`].
#[derive(Debug)]
pub(crate) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = options.clone().with_dns_resolver(Arc::new(Resolver));
        Ok(HttpClient::new(Checked(ReqwestConnector::default().connect(&options)?)))
    }
}

#[derive(Debug)]
struct Checked(HttpClient);

#[async_trait]
impl HttpService for Checked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|it| it == "list-type=2");
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        check_page(&body).map_err(|why| HttpError::new(HttpErrorKind::Decode, why))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// An answer, by the name of its outermost element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Answer {
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
    Error {
        code: String,
    },
}

fn check_page(body: &[u8]) -> Result<(), Error> {
    Err(Error::Unreachable(match quick_xml::de::from_reader(body) {
        Ok(Answer::ListBucketResult { is_truncated, next_continuation_token }) => {
            if !is_truncated || !next_continuation_token.is_empty() {
                return Ok(());
            }
            "its listing is cut short, and doesn't say where it goes on".into()
        }
        Ok(Answer::Error { code }) => format!("its listing fails with {code}"),
        Err(why) => format!("its answer is no listing: {why}"),
    }))
}

#[cfg(test)]
mod tests {
    use crate::Backend;

    async fn list(answers: Vec<String>) -> Result<usize, String> {
        let listed = Backend::answering(200, answers).list("").await;
        listed.map(|it| it.len()).map_err(|why| why.to_string())
    }

    fn page(key: &str, is_truncated: bool, token: &str) -> String {
        format!(
            r#"<?xml version="1.0"?><ListBucketResult xmlns="urn:s3"><IsTruncated>{is_truncated}</IsTruncated>
            <Contents><Key>{key}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>
            <NextContinuationToken>{token}</NextContinuationToken></ListBucketResult>"#
        )
    }

    #[tokio::test]
    async fn an_empty_token_ends_a_listing() {
        assert_eq!(list(vec![page("a", true, "next"), page("b", false, "")]).await, Ok(2));
    }

    #[tokio::test]
    async fn an_answer_that_is_no_whole_listing_is_an_error() {
        for (answers, words) in [
            (vec!["<Error><Code>InternalError</Code></Error>".into()], "InternalError"),
            (vec!["<html><body>Back soon</body></html>".into()], "no listing"),
            (vec![page("a", true, "")], "cut short"),
            (vec![page("a", true, "next"); 2], "in circles"),
        ] {
            let listed = list(answers).await;
            assert!(listed.as_ref().is_err_and(|why| why.contains(words)), "{listed:?}");
        }
    }
}
