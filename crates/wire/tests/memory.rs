//! What a body costs to write as JSON. This reads the size of the process, so it has one to itself.

#![cfg(target_os = "linux")]

use decant_wire::{Channel, Delivery, DoorFrame, json::DoorWriter};

fn peak_kilobytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
    words.nth(1).unwrap().parse().unwrap()
}

#[test]
fn an_answer_of_many_small_maps_takes_little_more_memory_than_its_json() {
    let count = 330_000;
    let mut body = Vec::new();
    rmp::encode::write_array_len(&mut body, count).unwrap();
    (0..count).for_each(|_| body.extend([0x81, 0xa0, 0]));
    let delivery = Delivery::Answer { to: 1, body: body.into() };
    let (before, mut json) = (peak_kilobytes(), Vec::new());
    DoorWriter::default()
        .write(&DoorFrame::Deliver { channel: Channel(1), seq: 1, ack: 1, delivery }, &mut json);
    let taken = peak_kilobytes() - before;
    assert!(json.ends_with(br#"{"":0}]}"#) && taken < 30_000, "it took {taken} KB");
}
