//! A client that keeps outbidding itself: `bidder URL TOKEN CA_FILE`.

use std::{error::Error, time::Duration};

use auction::Bid;
use decant_client::{Client, Config};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, url, token, ca_file] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: bidder URL TOKEN CA_FILE".into());
    };
    let config = Config::new([url], token).trust(std::fs::read(ca_file)?)?;
    let client = Client::connect(config).await?;
    let vase = client.join("auction/vase".parse()?).await?;
    for price in 1.. {
        println!("{price}: {:?}", vase.ask(&Bid { price }).await?);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}
