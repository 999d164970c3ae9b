//! Loading rules with the `nft` program.

use std::{
    env,
    io::{self, Read, Write},
    process::{Command, Stdio},
};

use super::netlink::{self, HEADER_BYTES};

/// Runs a script as one transaction, and returns what it prints.
pub(crate) fn run(script: &str) -> io::Result<String> {
    let path = env::var("PATH").unwrap_or_else(|_| "/usr/bin".into());
    let mut child = Command::new("nft")
        .env("PATH", format!("{path}:/usr/sbin:/sbin"))
        .args(["-f", "-"])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .map_err(|why| {
            io::Error::other(format!("`nft` can't be started ({why}); install nftables"))
        })?;
    // If it gives up early, its own words say more than the broken pipe.
    let _ = child.stdin.take().expect("it is piped").write_all(script.as_bytes());
    let output = child.wait_with_output()?;
    if !output.status.success() {
        let words = String::from_utf8_lossy(&output.stderr);
        return Err(io::Error::other(format!(
            "`nft` says: {}",
            words.lines().next().unwrap_or_default()
        )));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

/// A number that changes whenever any program changes any rule. Asking starts no process.
pub(crate) fn generation() -> io::Result<u32> {
    let kind = (libc::NFNL_SUBSYS_NFTABLES << 8 | libc::NFT_MSG_GETGEN) as u16;
    let mut socket = netlink::open(libc::NETLINK_NETFILTER)?;
    socket.send(&netlink::message(kind, 0, &[0; 4]))?;
    // The number is the first attribute, which follows a header of four bytes.
    let mut answer = [0; HEADER_BYTES + 12];
    socket.read_exact(&mut answer)?;
    netlink::check(&answer)?;
    Ok(u32::from_be_bytes(*answer.last_chunk().expect("the answer is longer")))
}
