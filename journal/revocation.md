# Refusing a revoked key at a front-end that can't hear of it

A front-end checks signatures against its own copy of etcd, so that invokes outlive the control plane. The
[security review](security-review.md) named the price: one that is cut off from etcd honours a revoked key for as long as
the cut lasts. `tests/test_revocation.py` showed it, with 200, 202 and 204 after the revocation had been answered.

## Who can know

A front-end that hears nothing can't tell "etcd is dead, carry on" from "I am cut off, and a key is gone". The owner can:
every invoke passes it, and a change is already not acknowledged until it has it (rule 9). Revocations were simply not
among those changes. Only the last of these was built.

| Design | Why not |
|---|---|
| A front-end stops serving when it has not heard etcd for a while | An etcd outage then stops everybody |
| Control waits for every front-end | One that is cut off blocks all revocations, and front-ends join without telling anyone |
| The grant says which revision the front-end must have (the review's idea) | One that is cut off can never get it, so it must refuse all of the tenant's keys. Rotating a key would cause an outage, and a seat is taken for nothing |
| The owner checks every key | A search among 40,000 keys in each lease. And an owner that lags would refuse a new key |
| **The acquire names the key, and the revision at which the front-end saw it** | |

The owner looks the key up only if its own catalog is newer (`model/src/pass.rs`). Both follow one watch, so the usual
cost is some 25 bytes and one comparison. The same goes for a function URL, with a revision of its own: it is looked up
before the body is read and the key after, and one revision for both could have refused a key that was just made.

## Events

An event takes no lease until a dispatcher runs it. Checking then would be free, but wrong: an event that got its 202
*before* the revocation must run, and without trusting clocks the dispatcher can't tell which came first. So the
front-end asks the owner before it accepts one. That costs a round trip, and it would have made events depend on
placement, which they never did. So after 50 ms it asks etcd too, and takes the first answer.

What is lost: with the owner **and** etcd out of reach, events used to be accepted and now get 503.

## What it costs

f0f2b49 against e1d83b4, alternately, on a quiet 32-core AMD EPYC virtual machine: `lanternfish-lab run warm --brief
--stretch 0.25`, and `run async --cases steady,peak --stretch 0.5`.

| | Before | After |
|---|---|---|
| A warm invoke, p50, µs | 504, 521, 513 | 481, 486, 498 |
| Its CPU in the front-end, µs | 55, 61, 57 | 47, 50, 57 |
| Its CPU in placement, µs | 9.0, 9.5, 8.4 | 7.5, 7.7, 8.5 |
| Events accepted a second, thousands | 66, 85, 82 | 74, 80, 72 |
| Accepting one at 10,000 a second, p50, ms | 7.0, 5.6, 6.4 | 7.2, 6.2, 6.7 |

Nothing here can make a warm invoke faster, so the first three rows show only that the cost is lost in the noise. The peak
of events is a tenth lower by the medians, which is within the old range but probably real.

## What went wrong

- The first version gave up as soon as etcd failed. With etcd dead that can be at once, so an owner that took 50 ms would
  have meant a 503. It now waits 3 s for the owner whatever etcd says.
- The first test passed on the old program. It pointed the front-end at a proxy in a file that nodes don't read, so
  nothing was cut.
- A revocation that is saved but not confirmed gets 503, and its retry gets 404, which looks final. So a 404 waits for
  the owner too.
- We looked only at invokes. [A second reader](security-review.md#the-second-reading-of-revocation-and-sealed-code) found
  three ways in which a thief's management calls outlived the revocation or held it off.

## Suspending a tenant

Revoking every key did not stop a function that sends itself events, since calls from functions need no key, and neither do public URLs.
A limit of 0 stops the runs, but it is refused while the tenant has reservations, lets events expire, and leaves the tenant free to make
changes and to fill its queue. So suspension is a flag in the tenant's record. The owner tests it where it resolves a name, which every
invoke and every new event passes through, and a front-end does not test it first: one that is cut off from etcd would refuse a
tenant that has been resumed. The owner also treats the tenant's versions as it does deleted ones, so the existing sweeps destroy
their sandboxes and templates.
