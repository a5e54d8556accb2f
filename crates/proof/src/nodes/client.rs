//! A client in a closed loop: it has one invoke in flight, and sends the next to any caller that is up.

use std::time::Duration;

use crate::judge::CallId;
use crate::world::{Event, Name, World};

#[derive(Clone, Debug, Hash)]
pub struct Client {
    name: Name,
    /// How long its runs take, as scales for [`Luck::span`](crate::world::Luck::span).
    run_scales: &'static [u64],
    call: Option<CallId>,
}

impl World {
    pub fn add_client(&mut self, name: Name, run_scales: &'static [u64]) {
        self.after(Duration::ZERO, Event::ClientSends(self.clients.len()));
        self.clients.push(Client { name, run_scales, call: None });
    }

    pub fn dismiss_clients(&mut self) {
        self.clients.clear();
        self.agenda.cancel_all(|event| matches!(event, Event::ClientSends(_)));
    }

    pub fn client_sends(&mut self, client: usize) {
        let callers: Vec<_> = self.setup.caller_nodes().filter(|&node| self.is_running(node)).collect();
        if callers.is_empty() {
            return self.after(Duration::from_millis(50), Event::ClientSends(client));
        }
        let Client { name, run_scales, .. } = self.clients[client];
        let (caller, runs_for) = (self.luck.pick(&callers), self.luck.span(run_scales));
        self.clients[client].call = Some(self.invoke_at(caller, name, runs_for));
    }

    /// After a success it asks again at once, which is what makes an exact 429 hard.
    pub fn client_hears(&mut self, call: CallId) {
        if let Some(client) = self.clients.iter().position(|client| client.call == Some(call)) {
            let backoff = Duration::from_millis(10) + self.luck.span(&[200]);
            let pause = if self.judge.call(call).succeeded() { Duration::ZERO } else { backoff };
            self.after(pause, Event::ClientSends(client));
        }
    }
}
