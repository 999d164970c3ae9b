//! A talker on the Rust client.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use arcade::chat::{Said, Say};
use decant_client::{Actor, Client, Config, Error};
use decant_harness::cluster::Cluster;
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot},
    task::JoinHandle,
};

use crate::talk::{LOBBY, Order, Report, Talker};

pub(crate) struct RustTalker {
    runtime: Handle,
    client: Client,
    lobby: Actor,
    report: Arc<Mutex<Report>>,
    talking: Option<Talking>,
}

struct Talking {
    hush: oneshot::Sender<()>,
    task: JoinHandle<Result<(), Error>>,
}

impl RustTalker {
    pub(crate) fn start(cluster: &Cluster, doors: &[String], name: &str) -> Result<Self> {
        let runtime = cluster.tasks().clone();
        let config = crate::config(cluster, cluster.token(name, &[LOBBY], false));
        let client = runtime.block_on(Client::connect(Config { doors: doors.into(), ..config }))?;
        let lobby = runtime.block_on(client.subscribe(LOBBY.parse()?))?;
        let report = Arc::new(Mutex::new(Report { name: name.into(), ..Report::default() }));
        runtime.spawn(listen(lobby.clone(), report.clone()));
        Ok(Self { runtime, client, lobby, report, talking: None })
    }
}

impl Talker for RustTalker {
    fn order(&mut self, order: Order) -> Result<Report> {
        if order == Order::Talk {
            let (hush, hushed) = oneshot::channel();
            let task = self.runtime.spawn(talk(self.lobby.clone(), self.report.clone(), hushed));
            self.talking = Some(Talking { hush, task });
        }
        if let Some(Talking { hush, task }) = self.talking.take_if(|_| order == Order::Hush) {
            drop(hush);
            self.runtime.block_on(task)??;
        }
        let status = self.client.status().borrow().clone();
        let (node, handovers, resumes) = (status.node, status.handovers, status.resumes);
        Ok(Report { node, handovers, resumes, ..self.report.lock().unwrap().clone() })
    }
}

async fn listen(lobby: Actor, report: Arc<Mutex<Report>>) {
    loop {
        match lobby.next_push().await.and_then(|push| push.read::<Said>()) {
            Ok(said) => report.lock().unwrap().heard.extend(said.map(|it| (it.from, it.text))),
            Err(error) => return eprintln!("the Rust client stopped listening: {error}"),
        }
    }
}

async fn talk(
    lobby: Actor,
    report: Arc<Mutex<Report>>,
    mut hushed: oneshot::Receiver<()>,
) -> Result<(), Error> {
    let (asked, mut asks) = mpsc::unbounded_channel();
    let say = async {
        let asked = asked;
        for number in 1.. {
            let line = Say { text: format!("{number}") };
            if number % 2 == 1 {
                drop(asked.send((number, lobby.start_ask(&line).await?)));
            } else {
                lobby.tell(&line).await?;
            }
            report.lock().unwrap().said = number;
            if tokio::time::timeout(Duration::from_millis(4), &mut hushed).await.is_ok() {
                break;
            }
        }
        lobby.flush().await
    };
    let collect = async {
        while let Some((number, answer)) = asks.recv().await {
            answer.await?;
            report.lock().unwrap().answered.push(number);
        }
        Ok(())
    };
    tokio::try_join!(say, collect).map(drop)
}
