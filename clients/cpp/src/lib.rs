//! The C interface of Decant's client, over [`decant_client::polled`].
//!
//! `include/decant/decant.h` is written from [`ffi`] and [`types`], and a test keeps it so.

mod clients;
mod error;
mod events;
#[allow(unsafe_code, reason = "it reads and writes the caller's pointers")]
pub mod ffi;
pub mod types;

#[cfg(test)]
mod tests {
    use std::{env, fs};

    #[test]
    fn the_c_header_is_that_of_the_rust() {
        let config = cbindgen::Config::from_file("cbindgen.toml").unwrap();
        let builder = cbindgen::Builder::new().with_config(config).with_src("src/lib.rs");
        let (mut header, file) = (Vec::new(), "include/decant/decant.h");
        builder.generate().unwrap().write(&mut header);
        if env::var_os("WRITE_HEADER").is_some() {
            fs::write(file, &header).unwrap();
        }
        assert!(fs::read(file).unwrap() == header, "run this test with WRITE_HEADER=1");
    }
}
