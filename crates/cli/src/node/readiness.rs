//! A node is ready only while it is linked to the peers that its work needs, and can read the catalog.

use model::Role;
use wire::PeerLinks;

/// Why a node that has started is not ready.
pub fn obstacle(role: Role) -> Option<String> {
    catalog::unreadable_record().or_else(|| missing_links(role))
}

fn missing_links(role: Role) -> Option<String> {
    // A placement node needs only etcd, so no two roles wait for one another.
    let needed: &[Role] = match role {
        Role::Frontend | Role::Dispatcher => &[Role::Placement, Role::Worker],
        Role::Worker | Role::Control => &[Role::Placement],
        Role::Placement | Role::Etcd | Role::Nats => &[],
    };
    needed.iter().find_map(|&peer| {
        let links = PeerLinks::to(peer);
        // If none of them runs, no other node would do better, and a load balancer must still pass on the calls that work.
        let is_excused = role != Role::Worker && links.not_running == links.all;
        if links.rejected > links.linked {
            Some(format!("most {peer} nodes reject its certificate or its protocol version"))
        } else {
            (links.linked == 0 && !is_excused).then(|| format!("it is linked to no {peer} node"))
        }
    })
}
