//! Tokens that must pass, tokens that must not, and the folder.

mod files;

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use decant_credentials::{
    BadKey, BadToken, Claims, Credentials, Keys, Minter, Provider, Verifier, file,
};
use jsonwebtoken::{Algorithm, EncodingKey, Header, jwk::Jwk};
use rcgen::KeyPair;

const SECRET: &str =
    "decant-secret-0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";

fn claims() -> Claims {
    Claims::new("ada", ["room/*"], Duration::from_secs(60))
}

fn verify(token: &str) -> Result<Claims, BadToken> {
    Verifier::new(format!("{SECRET}\n")).unwrap().verify(token).map(|genuine| genuine.claims)
}

/// A token that takes this text for a secret.
fn forge(text: impl AsRef<[u8]>) -> String {
    let key = EncodingKey::from_secret(text.as_ref().trim_ascii()).unwrap();
    jsonwebtoken::encode(&Header::default(), &claims(), &key).unwrap()
}

#[test]
fn a_private_key_signs_in_each_form_that_openssl_writes() {
    let forms = [
        "genpkey -algorithm ed25519",
        "genpkey -algorithm rsa",
        "genrsa -traditional",
        "genpkey -algorithm ec -pkeyopt ec_paramgen_curve:P-256",
        "ecparam -genkey -name prime256v1",
        "ecparam -genkey -name secp384r1",
    ];
    let openssl = |line: String| {
        let output = std::process::Command::new("sh").args(["-ec", &line]).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    for form in forms {
        let (private, claims) = (openssl(format!("openssl {form}")), claims());
        let convert = |how| openssl(format!("echo '{private}' | openssl pkey {how}"));
        let verifier = Verifier::new(convert("-pubout")).unwrap();
        for file in [private.clone(), format!("Our key:\n{private}\n").replace('\n', "\r\n")] {
            let token = Minter::new(&file).expect(form).mint(&claims);
            assert_eq!(verifier.verify(&token).expect(form).claims, claims);
        }
        for useless in
            [convert("-pubout"), convert("-aes128 -passout pass:word"), private[..70].into()]
        {
            assert_eq!(Minter::new(useless).err(), Some(BadKey::NoPrivateKey), "{form}");
        }
    }
}

#[test]
fn a_minted_token_gives_its_claims_back() {
    let claims = claims().backend();
    assert_eq!(verify(&Minter::new(SECRET).unwrap().mint(&claims)), Ok(claims));
}

#[test]
fn forged_and_unsigned_tokens_are_refused() {
    let minter = Minter::new(SECRET).unwrap();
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
        assert_eq!(verifier.verify(&token).unwrap().claims, claims);
        let forged = forge(pair.public_key_pem());
        assert_eq!(verifier.verify(&forged), Err(BadToken::Signature));
        assert_eq!(Verifier::new(private).err(), Some(BadKey::Private));
    }
}

#[test]
fn a_key_has_one_name_in_all_its_forms() {
    let name = |file: &str| Keys::parse(file).unwrap().fingerprints().collect::<String>();
    let kinds = [
        (&rcgen::PKCS_RSA_SHA256, Algorithm::RS256),
        (&rcgen::PKCS_ECDSA_P256_SHA256, Algorithm::ES256),
        (&rcgen::PKCS_ECDSA_P384_SHA384, Algorithm::ES384),
    ];
    for (kind, algorithm) in kinds {
        let [pair, other] = [(); 2].map(|()| KeyPair::generate_for(kind).unwrap());
        let private = pair.serialize_pem().into_bytes();
        let key =
            EncodingKey::from_ec_pem(&private).or_else(|_| EncodingKey::from_rsa_pem(&private));
        let jwk = Jwk::from_encoding_key(&key.unwrap(), algorithm).unwrap();
        assert_eq!(name(&serde_json::to_string(&jwk).unwrap()), name(&pair.public_key_pem()));
        assert_ne!(name(&other.public_key_pem()), name(&pair.public_key_pem()));
    }
    let pem = |text| format!("-----BEGIN PUBLIC KEY-----\n{text}\n-----END PUBLIC KEY-----");
    let whole = "MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAEIwDeF8hSmOqWHDZ31tYwNf+l0Iwu\
        WEnd/Qkjc1OmGz6vVlOIAQnPuhs9mSfbljLPqNeWs1BxwCLYn8+tdkLcKA==";
    let compressed =
        "MDkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDIgACIwDeF8hSmOqWHDZ31tYwNf+l0IwuWEnd/Qkjc1OmGz4=";
    assert_eq!(name(&pem(whole)), name(&pem(compressed)));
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
fn an_expiry_may_have_a_fraction() {
    let provider = Provider {
        issuer: "login".into(),
        audiences: vec!["game".into()],
        subject_prefix: String::new(),
        actors: Vec::new(),
        rules: Vec::new(),
    };
    let providers = vec![(provider, Keys::parse(SECRET).ok())];
    let verifier = Verifier { providers, ..Verifier::new(SECRET).unwrap() };
    let key = EncodingKey::from_secret(SECRET.as_bytes()).unwrap();
    let own = serde_json::json!({"sub": "ada", "exp": 1700000000.75, "actors": []});
    let foreign =
        serde_json::json!({"sub": "ada", "exp": 1700000000.75, "iss": "login", "aud": "game"});
    for claims in [own, foreign] {
        let token = jsonwebtoken::encode(&Header::default(), &claims, &key).unwrap();
        assert_eq!(verifier.verify(&token).map(|it| it.claims.expires), Ok(1_700_000_000));
    }
}

#[test]
fn a_short_secret_is_refused() {
    assert_eq!(Keys::secret("hunter2").err(), Some(BadKey::ShortSecret));
    assert_eq!(Keys::parse("decant-secret-0123456789abcdef01").err(), Some(BadKey::CutSecret));
    assert_eq!(Keys::parse(&SECRET[..SECRET.len() - 1]).err(), Some(BadKey::CutSecret));
}

#[test]
fn no_form_of_a_public_key_is_taken_for_a_secret() {
    use rcgen::PublicKeyData;
    let jwk = r#"{"kty":"OKP","crv":"Ed25519","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}"#;
    let mut forms: Vec<Vec<u8>> = vec![
        jwk.into(),
        format!("\u{feff}{{\"keys\": [{jwk}]}}").into(),
        format!("[{jwk}]").into(),
        "https://login.example.com/.well-known/jwks.json".into(),
        "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIOMqqnkVzrm0SdG6UOoqKLsabgH5C9okWi0dh2l9GKJl".into(),
    ];
    for kind in [&rcgen::PKCS_ED25519, &rcgen::PKCS_ECDSA_P256_SHA256, &rcgen::PKCS_RSA_SHA256] {
        let pair = KeyPair::generate_for(kind).unwrap();
        let pem = pair.public_key_pem();
        let bare: String = pem.lines().filter(|line| !line.starts_with('-')).collect();
        forms.extend([pair.subject_public_key_info(), bare.into(), pem.into()]);
    }
    // The last byte of about one key in fifty is white space.
    let der = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
    forms.extend(["", "\n"].map(|end| [der, &[7; 31][..], b" ", end.as_bytes()].concat()));
    for form in &forms {
        let forged = forge(form);
        assert!(!Verifier::new(form).is_ok_and(|verifier| verifier.verify(&forged).is_ok()));
        assert_eq!(Keys::secret(form).err(), Some(BadKey::PublicAsSecret));
    }
    // A bare key looks like any secret, so a secret has to be declared as one.
    let bare = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
    assert_eq!(Keys::parse(bare).err(), Some(BadKey::Unknown));
    assert!(Keys::secret(bare).is_ok());
}

#[test]
fn a_file_may_hold_the_old_key_and_the_new() {
    let secrets = [(); 2].map(|()| Credentials::generate(&[]).unwrap().token_key);
    let verifier = Verifier::new(secrets.join("\n")).unwrap();
    for signer in [&secrets[0], &secrets[1], &secrets.join("\n")] {
        assert!(verifier.verify(&Minter::new(signer).unwrap().mint(&claims())).is_ok());
    }
    let pairs = [(); 2].map(|()| KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap());
    let verifier = Verifier::new(pairs.each_ref().map(KeyPair::public_key_pem).concat()).unwrap();
    for pair in pairs {
        let key = EncodingKey::from_ed_pem(pair.serialize_pem().as_bytes()).unwrap();
        let token = jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims(), &key).unwrap();
        assert!(verifier.verify(&token).is_ok());
    }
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
