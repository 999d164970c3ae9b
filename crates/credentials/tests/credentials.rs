//! Tokens that must pass, tokens that must not, and the folder.

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use decant_credentials::{BadKey, BadToken, Claims, Credentials, Minter, Verifier, file};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rcgen::KeyPair;

const SECRET: &str = "0123456789abcdef0123456789abcdef";

fn claims() -> Claims {
    Claims::new("ada", ["room/*"], Duration::from_secs(60))
}

fn verify(token: &str) -> Result<Claims, BadToken> {
    Verifier::new(format!("{SECRET}\n")).unwrap().verify(token)
}

#[test]
fn a_minted_token_gives_its_claims_back() {
    let claims = claims().backend();
    assert_eq!(verify(&Minter::new(SECRET).unwrap().mint(&claims)), Ok(claims));
}

#[test]
fn expired_forged_and_unsigned_tokens_are_refused() {
    let minter = Minter::new(SECRET).unwrap();
    let old = Claims { expires: claims().expires - 120, ..claims() };
    assert_eq!(verify(&minter.mint(&old)), Err(BadToken::Expired));
    assert_eq!(verify(&Minter::new("another").unwrap().mint(&claims())), Err(BadToken::Signature));

    let (player, backend) = (minter.mint(&claims()), minter.mint(&claims().backend()));
    let (signed_part, signature) = (backend.rsplit_once('.'), player.rsplit_once('.'));
    let raised = format!("{}.{}", signed_part.unwrap().0, signature.unwrap().1);
    assert_eq!(verify(&raised), Err(BadToken::Signature));

    let algorithm_none = "eyJhbGciOiJub25lIn0";
    let unsigned = format!("{algorithm_none}.{}.", player.split('.').nth(1).unwrap());
    assert!(verify(&unsigned).is_err());
    assert_eq!(verify(""), Err(BadToken::Malformed));
}

#[test]
fn a_public_key_checks_tokens_and_cannot_sign_them() {
    let kinds = [
        (&rcgen::PKCS_ED25519, Algorithm::EdDSA),
        (&rcgen::PKCS_ECDSA_P256_SHA256, Algorithm::ES256),
        (&rcgen::PKCS_RSA_SHA256, Algorithm::RS256),
    ];
    for (kind, algorithm) in kinds {
        let pair = KeyPair::generate_for(kind).unwrap();
        let private = pair.serialize_pem().into_bytes();
        let key = EncodingKey::from_ed_pem(&private)
            .or_else(|_| EncodingKey::from_ec_pem(&private))
            .or_else(|_| EncodingKey::from_rsa_pem(&private));
        let claims = claims();
        let token = jsonwebtoken::encode(&Header::new(algorithm), &claims, &key.unwrap()).unwrap();

        let verifier = Verifier::new(pair.public_key_pem()).unwrap();
        assert_eq!(verifier.verify(&token).as_ref(), Ok(&claims));
        let forged = Minter::new(pair.public_key_pem()).unwrap().mint(&claims);
        assert_eq!(verifier.verify(&forged), Err(BadToken::Signature));
        assert_eq!(Verifier::new(private).err(), Some(BadKey));
    }
}

#[test]
fn a_token_for_another_service_is_refused() {
    #[derive(serde::Serialize)]
    struct ForTheShop {
        aud: &'static str,
        #[serde(flatten)]
        claims: Claims,
    }
    let key = EncodingKey::from_secret(SECRET.as_bytes()).unwrap();
    let claims = ForTheShop { aud: "shop", claims: claims() };
    let token = jsonwebtoken::encode(&Header::default(), &claims, &key).unwrap();
    assert_eq!(verify(&token), Err(BadToken::Audience));
}

#[test]
fn a_short_secret_is_refused() {
    assert_eq!(Verifier::new("hunter2").err(), Some(BadKey));
}

#[test]
fn the_folder_is_private_and_never_overwritten() {
    let folder = tempfile::tempdir().unwrap();
    let first = Credentials::generate(&["play.example".into()]).unwrap();
    first.write(folder.path()).unwrap();
    assert!(Credentials::generate(&[]).unwrap().write(folder.path()).is_err());

    let read = Credentials::read(folder.path()).unwrap();
    assert!(Verifier::new(&first.token_key).unwrap().verify(&read.mint(&claims())).is_ok());
    let key = folder.path().join(file::PEER_KEY).metadata().unwrap();
    assert_eq!(key.permissions().mode() & 0o077, 0);
}

#[test]
fn nothing_is_written_beside_part_of_an_older_set() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join(file::DOOR_KEY), "from a public authority").unwrap();
    let refusal = Credentials::generate(&[]).unwrap().write(folder.path()).unwrap_err();
    assert!(refusal.to_string().contains("door.key exists"), "{refusal}");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}
