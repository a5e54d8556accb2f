//! What clones get of their template's sockets, and of threads that a library starts again after a fork.

use std::collections::HashSet;

use sandbox::TemplateError;
use serde_json::json;

use crate::bench::{Bench, error_type, invoke, result};
use crate::templates::{eval, evaluating};

pub fn trials() -> Vec<libtest_mimic::Trial> {
    crate::trials![in_every_version:
        each_clone_has_its_own_sockets_and_finds_connections_closed,
        each_node_clone_has_its_own_sockets_and_finds_connections_closed,
        a_connection_that_an_unknown_package_made_prevents_cloning,
        a_response_that_has_not_been_read_prevents_cloning,
        no_timer_runs_in_a_clone_before_its_after_restore_hook,
        a_thread_that_a_fork_handler_starts_again_runs_in_each_clone,
        numpy_is_reseeded_before_the_functions_fork_handlers_run,
        a_fork_handler_that_does_not_start_the_thread_again_prevents_cloning,
    ]
}

async fn each_clone_has_its_own_sockets_and_finds_connections_closed(bench: &Bench) {
    let setup = "import os, select, socket
server, door = socket.create_server(('127.0.0.1', 8000)), socket.create_server('/tmp/door', family=socket.AF_UNIX)
client = socket.create_connection(('127.0.0.1', 8000)); accepted = server.accept()[0]; accepted.send(b'template')
receiver, sender, unused = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM), socket.socket()
receiver.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1); receiver.bind(('127.0.0.1', 8125))
sender.connect(('127.0.0.1', 8125)); sender.send(b'template'); copy = sender.dup()
memory = os.memfd_create('notes'); os.write(memory, b'template ')
epoll, names = select.epoll(), {globals()[name].fileno(): name for name in ('client', 'door', 'receiver', 'server')}
for fd in names: epoll.register(fd, select.EPOLLIN)
def readable(): return sorted(names[fd] for fd, _ in epoll.poll(0))
def write(text):
    unused.connect(('127.0.0.1', 8000)); socket.socket(socket.AF_UNIX).connect('/tmp/door')
    unused.send(text); copy.send(text); os.write(memory, text)
def read(): return b','.join([receiver.recv(99), server.accept()[0].recv(99), os.pread(memory, 99, 0)]).decode()";
    let template = bench.snap_start("app.py", &evaluating(setup)).await.unwrap();
    assert!(template.warning().unwrap().starts_with("Clones find these connections closed: app.py:3. "));

    let mut clones = [bench.clone_of(&template).await, bench.clone_of(&template).await];
    for (index, clone) in clones.iter_mut().enumerate() {
        assert_eq!(eval(clone, "readable()").await, json!(["client"]));
        assert_eq!(eval(clone, "len(client.recv(99) + accepted.recv(99))").await, 0);
        assert_eq!(error_type(&invoke(clone, json!("client.send(b'x')")).await), "BrokenPipeError");
        assert_eq!(eval(clone, "receiver.getsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST)").await, 1);
        eval(clone, &format!("write(b'{index}')")).await;
    }
    for (index, clone) in clones.iter_mut().enumerate() {
        eval(clone, "[len(select.select([fd], [], [])) for fd in names]").await;
        assert_eq!(eval(clone, "readable()").await, json!(["client", "door", "receiver", "server"]));
        assert_eq!(eval(clone, "read()").await, format!("{index},{index},template {index}"));
    }
}

async fn each_node_clone_has_its_own_sockets_and_finds_connections_closed(bench: &Bench) {
    let source = "import dgram from 'node:dgram'; import { once } from 'node:events'; import http from 'node:http';
        import net from 'node:net';
        let name = 'template';
        await once(http.createServer((_, response) => response.end(name)).listen(8000), 'listening');
        const ask = async () => (await fetch('http://127.0.0.1:8000', { method: 'POST' })).text();
        const client = net.connect(8000, '127.0.0.1'), isClosed = once(client.resume(), 'close');
        const receiver = dgram.createSocket('udp4'), sender = dgram.createSocket('udp4');
        await once(receiver.bind(8125), 'listening');
        const echo = async () => (sender.send(name, 8125, '127.0.0.1'), String((await once(receiver, 'message'))[0]));
        await Promise.all([ask(), echo()]);
        export async function handler(event) {
            name = event;
            return Promise.all([ask(), echo(), isClosed.then(() => 'closed')]);
        }";
    let template = bench.snap_start("app.mjs", source).await.unwrap();
    assert!(template.warning().unwrap().starts_with("Clones find these connections closed: app.mjs:6. "));

    let mut clones = [bench.clone_of(&template).await, bench.clone_of(&template).await];
    for (name, clone) in ["first", "second"].into_iter().zip(&mut clones) {
        assert_eq!(result(&invoke(clone, json!(name)).await), json!([name, name, "closed"]));
    }
}

async fn refusal(bench: &Bench, file: &str, source: &str) -> String {
    match bench.snap_start(file, source).await {
        Err(TemplateError::NotCloneable(reason)) => reason,
        built => panic!("{source}: {:?}", built.map(drop)),
    }
}

async fn a_connection_that_an_unknown_package_made_prevents_cloning(bench: &Bench) {
    let listen = "import _socket, socket; server = socket.create_server(('127.0.0.1', 8000))";
    let in_package = "scope = {'__name__': 'driver.wire', '__package__': 'driver', 'socket': socket}
client = eval('socket.create_connection((\"127.0.0.1\", 8000))', scope)";
    let in_native_code = "client = _socket.SocketType(); client.connect(('127.0.0.1', 8000))";
    // Only the standard library is between this call of `connect` and the function's line that runs the loop.
    let in_task = "import asyncio; loop = asyncio.new_event_loop()
client = loop.run_until_complete(asyncio.open_connection('127.0.0.1', 8000))";
    for (connect, owner) in [(in_package, ", in driver"), (in_native_code, ""), (in_task, ", in asyncio")] {
        let reason = refusal(bench, "app.py", &evaluating(&format!("{listen}\n{connect}"))).await;
        let expected =
            format!("it has a connection open (to 127.0.0.1, port 8000){owner}. Close it in a hook");
        assert!(reason.starts_with(&expected), "{reason}");
    }

    let source = "const net = require('net');
        const connect = require('vm').runInThisContext('(net) => net.connect(8000)', '/var/task/node_modules/driver/a.js');
        net.createServer().listen(8000, () => connect(net));
        lanternfish.registerBeforeSnapshot(() => new Promise(setImmediate));
        exports.handler = () => 1";
    let reason = refusal(bench, "app.js", source).await;
    assert!(reason.contains("port 8000), in driver. Close it in a hook"), "{reason}");
}

async fn a_response_that_has_not_been_read_prevents_cloning(bench: &Bench) {
    let setup = "import socket, threading, urllib3
def answer():
    with socket.create_server(('127.0.0.1', 8000)) as server:
        is_listening.set(); peer = server.accept()[0]
    peer.recv(999); peer.sendall(b'HTTP/1.1 200 OK\\r\\nContent-Length: 20000\\r\\n\\r\\n' + bytes(20000)); kept.append(peer)
kept, is_listening, thread = [], threading.Event(), threading.Thread(target=answer)
thread.start(); is_listening.wait()
response = urllib3.request('GET', 'http://127.0.0.1:8000', preload_content=False); thread.join()";
    let reason = refusal(bench, "app.py", &evaluating(setup)).await;
    assert!(reason.starts_with("it has an HTTP response that it has not read"), "{reason}");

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

const EXPORTER: &str = "import os, queue, random, threading
def start():
    global requests, answers
    requests, answers = queue.Queue(), queue.Queue()
    threading.Thread(target=work, name='exporting', daemon=True).start()
def work():
    while requests.get(): answers.put(random.random())
def draw(): return requests.put(True) or answers.get()
start(); draw()";

async fn a_thread_that_a_fork_handler_starts_again_runs_in_each_clone(bench: &Bench) {
    bench.other_files.borrow_mut().push(("exporter.py", EXPORTER));
    let setup = "import exporter, os, socket, threading
os.register_at_fork(after_in_child=exporter.start)
server, many_more = socket.create_server(('127.0.0.1', 8000)), [socket.socket() for _ in range(900)]";
    let template = bench.snap_start("app.py", &evaluating(setup)).await.unwrap();

    let (mut drawn, mut clones) = (HashSet::new(), Vec::new());
    for _ in 0..5 {
        let mut clone = bench.clone_of(&template).await;
        assert!(drawn.insert(eval(&mut clone, "exporter.draw()").await));
        assert_eq!(eval(&mut clone, "len(os.listdir('/proc/self/task'))").await, 2);
        eval(&mut clone, "socket.create_connection(('127.0.0.1', 8000)) and server.accept()[1]").await;
        clones.push(clone);
    }
    drop(template);
    assert!(drawn.insert(eval(&mut clones[0], "exporter.draw()").await));
}

async fn numpy_is_reseeded_before_the_functions_fork_handlers_run(bench: &Bench) {
    bench.other_files.borrow_mut().push(("exporter.py", EXPORTER));
    for thread in ["", "import exporter; os.register_at_fork(after_in_child=exporter.start)"] {
        let setup = format!(
            "import os, sys, types
order = []
sys.modules['numpy.random'] = types.SimpleNamespace(seed=lambda: order.append('seed'))
os.register_at_fork(after_in_child=lambda: order.append('handler'))
def seeds_in_child(): return os.wait()[1] >> 8 if os.fork() else os._exit(order.count('seed'))
{thread}"
        );
        let mut clone = bench.clone_of(&bench.snap_start("app.py", &evaluating(&setup)).await.unwrap()).await;
        assert_eq!(eval(&mut clone, "[order, seeds_in_child()]").await, json!([["seed", "handler"], 1]));
    }
}

async fn a_fork_handler_that_does_not_start_the_thread_again_prevents_cloning(bench: &Bench) {
    bench.other_files.borrow_mut().push(("exporter.py", EXPORTER));
    let lost = "it started a thread that is still running (exporting), in exporter. Close it in a hook";
    for (handler, expected) in [
        ("lambda: None", lost),
        // Two threads, of which only one comes back.
        ("exporter.start() or exporter.start", lost),
        ("lambda: os._exit(0)", "its fork handlers did not finish"),
    ] {
        let setup = format!("import exporter, os\nos.register_at_fork(after_in_child={handler})");
        let reason = refusal(bench, "app.py", &evaluating(&setup)).await;
        assert!(reason.starts_with(expected), "{reason}");
    }

    let chain = "import threading\ndef tick(): threading.Timer(0.05, tick).start()\ntick()";
    let reason = refusal(bench, "app.py", &evaluating(chain)).await;
    assert!(reason.starts_with("it started a thread that is still running"), "{reason}");
}
