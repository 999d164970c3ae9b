//! A client that mirrors the auction: `onlooker URL TOKEN CA_FILE`.

use std::error::Error;

use auction::Board;
use decant_client::{Client, Config};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, url, token, ca_file] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: onlooker URL TOKEN CA_FILE".into());
    };
    let config = Config::new([url], token).trust(std::fs::read(ca_file)?)?;
    let client = Client::connect(config).await?;
    let mut board = client.join("auction/vase".parse()?).await?.watch::<Board>().await?;
    loop {
        println!("{:?}", board.get());
        board.next().await?;
    }
}
