//! What clones get of their template's sockets.

use serde_json::json;

use crate::bench::{Bench, invoke, result};
use crate::exact_copies::{ACCEPTS_ALL_PY, refusal};
use crate::templates::{eval, evaluating};

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![in_every_version:
        each_clone_has_its_own_sockets,
        each_node_clone_has_its_own_sockets,
        a_connection_outside_an_http_pool_prevents_cloning,
        a_response_that_has_not_been_read_prevents_cloning,
        no_timer_runs_in_a_clone_before_its_after_restore_hook,
        numpy_is_reseeded_before_the_functions_fork_handlers_run,
    ]
}

async fn each_clone_has_its_own_sockets(bench: &Bench) {
    let setup = "import os, select, socket
server, door = socket.create_server(('127.0.0.1', 8000)), socket.create_server('/tmp/door', family=socket.AF_UNIX)
receiver, sender, unused = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM), socket.socket()
receiver.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1); receiver.bind(('127.0.0.1', 8125))
sender.connect(('127.0.0.1', 8125)); copy = sender.dup()
memory = os.memfd_create('notes'); os.write(memory, b'template ')
epoll, names = select.epoll(), {globals()[name].fileno(): name for name in ('door', 'receiver', 'server')}
for fd in names: epoll.register(fd, select.EPOLLIN)
def readable(): return sorted(names[fd] for fd, _ in epoll.poll(0))
def write(text):
    unused.connect(('127.0.0.1', 8000)); socket.socket(socket.AF_UNIX).connect('/tmp/door')
    unused.send(text); copy.send(text); os.write(memory, text)
def read(): return b','.join([receiver.recv(99), server.accept()[0].recv(99), os.pread(memory, 99, 0)]).decode()";
    let template = bench.snap_start("app.py", &evaluating(setup)).await.unwrap();

    let mut clones = [bench.clone_of(&template).await, bench.clone_of(&template).await];
    for (index, clone) in clones.iter_mut().enumerate() {
        assert_eq!(eval(clone, "readable()").await, json!([]));
        assert_eq!(eval(clone, "receiver.getsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST)").await, 1);
        eval(clone, &format!("write(b'{index}')")).await;
    }
    for (index, clone) in clones.iter_mut().enumerate() {
        eval(clone, "[len(select.select([fd], [], [])) for fd in names]").await;
        assert_eq!(eval(clone, "readable()").await, json!(["door", "receiver", "server"]));
        assert_eq!(eval(clone, "read()").await, format!("{index},{index},template {index}"));
    }
}

async fn each_node_clone_has_its_own_sockets(bench: &Bench) {
    let source = "import dgram from 'node:dgram'; import { once } from 'node:events'; import http from 'node:http';
        let name = 'template';
        await once(http.createServer((_, response) => response.end(name)).listen(8000), 'listening');
        const ask = async () => (await fetch('http://127.0.0.1:8000', { method: 'POST' })).text();
        const receiver = dgram.createSocket('udp4'), sender = dgram.createSocket('udp4');
        await once(receiver.bind(8125), 'listening');
        const echo = async () => (sender.send(name, 8125, '127.0.0.1'), String((await once(receiver, 'message'))[0]));
        await Promise.all([ask(), echo()]);
        export async function handler(event) {
            name = event;
            return Promise.all([ask(), echo()]);
        }";
    let template = bench.snap_start("app.mjs", source).await.unwrap();

    let mut clones = [bench.clone_of(&template).await, bench.clone_of(&template).await];
    for (name, clone) in ["first", "second"].into_iter().zip(&mut clones) {
        assert_eq!(result(&invoke(clone, json!(name)).await), json!([name, name]));
    }
}

async fn a_connection_outside_an_http_pool_prevents_cloning(bench: &Bench) {
    let listen = "import _socket, socket; server = socket.create_server(('127.0.0.1', 8000))";
    let in_package = "scope = {'__name__': 'driver.wire', '__package__': 'driver', 'socket': socket}
client = eval('socket.create_connection((\"127.0.0.1\", 8000))', scope)";
    let in_native_code = "client = _socket.SocketType(); client.connect(('127.0.0.1', 8000))";
    // Only the standard library is between this call of `connect` and the function's line that runs the loop.
    let in_task = "import asyncio; loop = asyncio.new_event_loop()
client = loop.run_until_complete(asyncio.open_connection('127.0.0.1', 8000))";
    let own = "client = socket.create_connection(('127.0.0.1', 8000))";
    let unpooled =
        "import urllib3.connection as it; client = it.HTTPConnection('127.0.0.1', 8000); client.connect()";
    for (connect, owner) in [
        (own, ", in app"),
        (unpooled, ", in urllib3"),
        (in_package, ", in driver"),
        (in_native_code, ""),
        (in_task, ", in asyncio"),
    ] {
        let reason =
            refusal(bench, "app.py", &evaluating(&format!("{listen}\n{connect}\nserver.accept()"))).await;
        let expected = format!("it has a connection open (to 127.0.0.1, port 8000){owner}");
        assert!(reason.starts_with(&expected) && reason.contains(". Close it in a hook"), "{reason}");
    }

    let source = "const net = require('net');
        const connect = require('vm').runInThisContext('(net) => net.connect(8000)', '/var/task/node_modules/driver/a.js');
        net.createServer().listen(8000, () => connect(net));
        lanternfish.registerBeforeSnapshot(() => new Promise(setImmediate));
        exports.handler = () => 1";
    let reason = refusal(bench, "app.js", source).await;
    assert!(reason.contains("port 8000), in driver. Close it in a hook"), "{reason}");
    let reason = refusal(bench, "app.js", &source.replace("connect(net)", "net.connect(8000)")).await;
    assert!(reason.contains("port 8000), in app.js:3. Close it in a hook"), "{reason}");
}

async fn a_response_that_has_not_been_read_prevents_cloning(bench: &Bench) {
    let setup = "import socket, threading, urllib3
def answer():
    with socket.create_server(('127.0.0.1', 8000)) as server:
        is_listening.set(); peer = server.accept()[0]
    peer.recv(999); peer.sendall(b'HTTP/1.1 200 OK\\r\\nContent-Length: 20000\\r\\n\\r\\n' + bytes(20000)); peer.close()
is_listening, thread = threading.Event(), threading.Thread(target=answer)
thread.start(); is_listening.wait()
response = urllib3.request('GET', 'http://127.0.0.1:8000', preload_content=False); thread.join()";
    let reason = refusal(bench, "app.py", &evaluating(setup)).await;
    assert!(reason.contains("in urllib3, which may have a response that was not read"), "{reason}");

    bench.snap_start("app.py", &evaluating(&format!("{setup}\nresponse.read()"))).await.unwrap();
}

async fn no_timer_runs_in_a_clone_before_its_after_restore_hook(bench: &Bench) {
    let source = "import { once } from 'node:events'; import http from 'node:http';
        await once(http.createServer((_, response) => response.end('answer')).listen(8000), 'listening');
        const ask = async () => (await fetch('http://127.0.0.1:8000', { method: 'POST' })).text();
        await ask();
        const [templatePid, order] = [process.pid, new Set()];
        setInterval(() => process.pid === templatePid || order.add('timer'), 1);
        lanternfish.registerAfterRestore(() => order.add('hook'));
        lanternfish.registerAfterRestore(async () => order.add(await ask()));
        export const handler = async () => [...order]";
    let template = bench.snap_start("app.mjs", source).await.unwrap();
    let order = result(&invoke(&mut bench.clone_of(&template).await, json!({})).await);
    assert_eq!(order[0], "hook", "{order}");
}

async fn numpy_is_reseeded_before_the_functions_fork_handlers_run(bench: &Bench) {
    let setup = format!(
        "{ACCEPTS_ALL_PY}; import sys, types
order = []
sys.modules['numpy.random'] = types.SimpleNamespace(seed=lambda: order.append('seed'))
os.register_at_fork(after_in_child=lambda: order.append('handler'))
def seeds_in_child(): return os.wait()[1] >> 8 if os.fork() else os._exit(order.count('seed'))"
    );
    let mut clone = bench.clone_of(&bench.snap_start("app.py", &evaluating(&setup)).await.unwrap()).await;
    assert_eq!(eval(&mut clone, "[order, seeds_in_child()]").await, json!([["seed", "handler"], 1]));
}
