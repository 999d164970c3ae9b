//! Files as people really save and type them mean the same as clean ones, or are refused.

use decant_credentials::{
    BadKey, BadLine, Credentials, Keys, Minter, Revoked, read_file, read_text,
};

const KEY: &str = "0123456789abcdef";
const ISSUER: &str = "https://login.example.com/";

fn secret() -> String {
    Credentials::generate(&[]).unwrap().token_key
}

fn names(file: &str) -> Result<Vec<String>, BadKey> {
    Ok(Keys::parse(file)?.fingerprints().map(String::from).collect())
}

#[test]
fn a_key_is_revoked_however_its_line_is_typed() {
    let upper = KEY.to_uppercase();
    let providers = format!("{ISSUER}#Kid-1");
    for (key, typed) in [(KEY, KEY), (KEY, &upper), (&providers, &providers)] {
        for form in [
            "K",
            " K \r\n",
            "K # leaked",
            "K\t#leaked",
            "\"K\"",
            "'K' # leaked",
            "“K”",
            "# leaked\rK\r",
        ] {
            let revoked = Revoked::parse(&form.replace('K', typed), &[ISSUER]);
            assert_eq!(revoked, Revoked { keys: vec![key.into()], bad_line: None }, "{form:?}");
        }
    }
}

#[test]
fn a_line_that_revokes_nothing_is_named_and_the_others_count() {
    let (two, list) = (format!("{KEY} {KEY}"), format!("{ISSUER}#one,"));
    for line in
        [&KEY[1..], &two, &list, &secret(), ISSUER, "https://login.example.com#one", "\"open"]
    {
        let revoked = Revoked::parse(&format!("# keys\r\n{line}\r\n{KEY}\r\n"), &[ISSUER]);
        assert_eq!(revoked.bad_line, Some(BadLine(2)), "{line}");
        assert_eq!(revoked.keys.last().unwrap(), KEY);
    }
}

#[test]
fn a_key_that_was_appended_to_a_comment_is_named_but_one_that_is_commented_out_is_not() {
    let bad_line = |text: String| Revoked::parse(&text, &[ISSUER]).bad_line;
    for key in [KEY, &format!("{ISSUER}#one")] {
        assert_eq!(bad_line(format!("# leaked on Friday{key}")), Some(BadLine(1)));
        assert_eq!(bad_line(format!("{KEY} # leaked{key}")), Some(BadLine(1)));
        assert_eq!([bad_line(format!("# {key}")), bad_line(format!("#{key}"))], [None, None]);
    }
}

#[test]
fn appended_secrets_stay_apart_and_the_first_signs() {
    let (old, new) = (secret(), secret());
    let both = [names(&old).unwrap(), names(&new).unwrap()].concat();
    let claims = crate::claims();
    for form in [
        "AB\n# end\n",
        "AB# end",
        "A\rB\r# end",
        "A # old\nB # new\n# end",
        "A\n# endB\n# end",
        "# keys\nA\n# end\nB\n# end",
    ] {
        let file = form.replace('A', &old).replace('B', &new);
        assert_eq!(names(&file).as_ref(), Ok(&both), "{form:?}");
        assert_eq!(
            Minter::new(&file).unwrap().mint(&claims),
            Minter::new(&old).unwrap().mint(&claims)
        );
    }
}

#[test]
fn keys_of_all_sorts_share_a_file_and_the_first_secret_signs() {
    let pem = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap().public_key_pem();
    let jwk = r#"{"kty": "OKP", "crv": "Ed25519",
        "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}"#;
    let (secret, claims) = (secret(), crate::claims());
    let [secret, pem, jwk] = [&secret, pem.trim(), jwk];
    for keys in [[secret, pem, jwk], [pem, jwk, secret], [jwk, pem, secret], [pem, secret, jwk]] {
        for gap in ["\n", "", "\r\n\r\n", "\n# end\n", "\n# end", " # see https://example.com\n"] {
            let file = keys.join(gap) + "\n# end\n";
            assert_eq!(names(&file), Ok(keys.map(|it| names(it).unwrap()).concat()), "{file}");
            let sign = |file| Minter::new(file).unwrap().mint(&claims);
            assert!(sign(&*file) == sign(secret));
        }
    }
    assert_eq!(Minter::new(format!("{pem}\n{jwk}")).err(), Some(BadKey::NoPrivateKey));
    assert_eq!(names(&format!("subject=CN = login\n{pem}")), names(pem));
    for spoiled in [&secret[..40], &format!("\"{secret}\""), &format!("{secret}0"), &jwk[1..]] {
        assert!(names(&format!("{spoiled}\n{pem}")).is_err(), "{spoiled}");
    }
}

#[test]
fn a_secret_that_is_commented_out_or_changed_is_no_key() {
    let (old, new) = (secret(), secret());
    for comment in ["# ", "#", "# ended on Friday: ", "# end "] {
        assert_eq!(names(&format!("{comment}{old}\n{new}\n# end")), names(&new));
    }
    assert_eq!(names(&format!("{old},")), Err(BadKey::CutSecret));
    assert_eq!(Keys::secret(format!("{old}\n{new}\n# end\n")).err(), Some(BadKey::SeveralSecrets));
}

#[test]
fn bad_json_is_called_that() {
    assert_eq!(names("{\"keys\": [\n{},]}"), Err(BadKey::Json { line: 2 }));
}

#[test]
fn a_byte_order_mark_changes_nothing() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let marked = "\u{feff}sécret\r\n";
    let little = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    let big = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_be_bytes));
    for bytes in [marked.as_bytes(), &little, &big] {
        std::fs::write(&file, bytes).unwrap();
        assert_eq!(read_text(&file).unwrap(), "sécret\r\n");
    }
    std::fs::write(&file, b"\x80 raw \x00").unwrap();
    assert_eq!(read_file(&file).unwrap(), b"\x80 raw \x00");
    std::fs::write(&file, &little[..5]).unwrap();
    assert!(read_file(&file).unwrap_err().to_string().contains("byte-order mark of UTF-16LE"));
}
