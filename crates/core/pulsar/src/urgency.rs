//! What pacing and admission need to know of Pulsar's commands.

use pulsar_wire::{AckResponse, Command, Frame};

use lane::traffic::Work;

/// What pacing and admission need to know of a request.
#[inline]
pub fn work_of(frame: &Frame) -> Work {
    let is_compressed = || frame.body.as_ref().is_some_and(message::Body::may_be_compressed);
    match &frame.command {
        Command::Send(_) if is_compressed() => Work::CompressedPublish,
        Command::Send(_) => Work::Publish,
        Command::Ack(_) => Work::Ack,
        Command::Flow(flow) => Work::Grant { consumer: flow.consumer_id, permits: flow.permits },
        _ => Work::Other,
    }
}

/// Whether a command for a client may wait for others to share its packet.
#[inline]
pub fn may_gather(command: &Command) -> bool {
    matches!(command, Command::Message(_) | Command::AckResponse(AckResponse { txn_id_low: None, .. }))
}

#[cfg(test)]
mod tests {
    use lane::traffic::{Limits, Pacing, Traffic, Verdict};
    use ledger::Time;
    use message::{Body, Metadata};
    use topics::ClientId;

    use super::*;

    #[test]
    fn a_compressed_send_is_throttled_like_any_and_may_use_up_its_time_slice_alone() {
        for (compression, is_timed) in [(0, false), (3, true)] {
            let body = Body::compose(&Metadata { compression, ..Metadata::default() }, b"scan");
            let work = work_of(&Frame { command: Command::Send(Default::default()), body: Some(body) });
            let mut traffic = Traffic::new(&Limits::default(), Pacing::default(), 1 << 20, Time(0));
            let mut slice = traffic.begin_read(ClientId(1), Time(0)).unwrap();
            assert_eq!(traffic.admit(&mut slice, work, false), Verdict::Throttle);
            assert_eq!(traffic.admit(&mut slice, work, true), Verdict::Take);
            assert_eq!(slice.is_out_of_time(work, || Time(1_000_000)), is_timed);
        }
    }
}
