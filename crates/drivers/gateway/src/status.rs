//! What a gateway says of itself at `/ready` and `/metrics`.

use std::sync::Mutex;

use transport::status::{Metrics, Status};

#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    pub has_plan: bool,
    pub uses_kernel: bool,
    pub brokers: usize,
    pub lanes_without_port: usize,
    pub relayed: u64,
    pub reset: u64,
}

#[derive(Default)]
pub struct Overview(Mutex<Figures>);

impl Overview {
    pub fn show(&self, figures: Figures) {
        *self.0.lock().expect("a panic ends the process") = figures;
    }

    fn figures(&self) -> Figures {
        *self.0.lock().expect("a panic ends the process")
    }
}

impl Status for Overview {
    fn ready(&self) -> Result<(), String> {
        match self.figures().lanes_without_port {
            0 => self.serving(),
            lanes => Err(format!("{lanes} of the brokers' threads have no port here; raise `lane_ports`")),
        }
    }

    fn serving(&self) -> Result<(), String> {
        match self.figures() {
            Figures { has_plan: false, .. } => Err("waiting for etcd and the brokers".into()),
            Figures { brokers: 0, .. } => Err("no broker is well, or none of this release answers".into()),
            _ => Ok(()),
        }
    }

    fn metrics(&self, metrics: &mut Metrics) {
        let Figures { uses_kernel, brokers, relayed, reset, .. } = self.figures();
        metrics.gauge("gateway_ready", "Whether /ready answers 200", self.ready().is_ok().into());
        metrics.gauge(
            "gateway_kernel",
            "Whether the kernel forwards the clients' packets",
            uses_kernel.into(),
        );
        metrics.gauge("gateway_brokers", "The brokers that are well", brokers as u64);
        metrics.counter(
            "gateway_relayed_connections",
            "Connections that the kernel has not forwarded",
            relayed,
        );
        metrics.counter(
            "gateway_reset_connections",
            "Forwarded connections to lost brokers that were ended",
            reset,
        );
    }
}
