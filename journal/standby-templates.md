# Templates that exist before the sale

**The decision.** A `SnapStart` version keeps a template on one worker for each 500 of its concurrency limit, from when it is published. The platform still has no
notice of a sale: the limit is configuration that every Lambda user already has. [Cold starts](../docs/cold-starts.md#the-worker-chooses-a-sandbox) has the rules, and
[Performance](performance-before-0.2.0.md#the-sale) the results.

## The problem

A template takes most of a second to build, and the first second of the ramp is 1% of its buyers. With two copies, [those buyers queued on two workers](sale-bottlenecks.md#a-whole-partition).
On 32 worker machines of 8 cores the full sale's p99 was 252, 174 and 207 ms. Alternately, with a template on every worker, it was 58, 83 and 80. No reaction can be that fast, so
the question was only which versions get the copies.

## The rules in 0.2.0

A `SnapStart` version, and [four others of each tenant](../docs/fast-starts.md#which-versions-are-ready-for-a-burst), keep **templates** on standby: on one worker for each 500 of its concurrency limit, and on at least two. Up to four versions
that share a limit each get that many, and more divide the same total. Any version gets one with its fourth sandbox on a worker. If that saves 100 ms, a rising version has one for every eight runs that it will have in a second, and
loses the extra ones after a minute without a start. An invoke never waits for a template: until one is ready, it gets an ordinary start. A build that
fails is tried again after 2 s, and then at doubling intervals of up to 15 minutes, or one minute while the version has traffic. Templates are a cache, and count as their tenant's memory. Each template keeps one **spare** clone, which has
been forked and checked and has run no hook, so that a lone start [does not wait for the kernel](priming.md#a-lone-clone-waited-for-rcu). A prewarmed clone also **prefetches** the
pages that earlier clones wrote in their first invoke, which is otherwise most of that invoke's cost.

## How many, and for whom

These were compared by arithmetic, and only the last was built.

| Option | Verdict |
|---|---|
| Every version on every worker | A thousand versions of 45 MB are more than a worker's memory |
| By past peaks | A first sale has none |
| One for each 1,250 of the limit | A model of the ramp found the 16 that this gives a full sale enough. But a sale of 2,000 would get only the minimum, and real sales had been twice as slow as the model |
| **One for each 500** | The default limit of 1,000 keeps two, as before, so ordinary tenants cost nothing more |

A tenant may have hundreds of versions under one limit. Four of them get the full number, which covers a function's live, newest, canary and previous versions, and more than four divide
the same total. So a tenant that wants one function ready for a sale should reserve its concurrency. The copies beyond two are ordered only when one has been built, so an init
that hangs or fails does so on two workers and not on fifty.

The owner checks one version of each tenant in turn. Before, it went through all versions, and a tenant with thousands delayed everybody's rebuilds.

## On a worker whose memory is full

Idle sandboxes stay for ten minutes, so a busy worker's memory is always full. Two old rules would then have undone all of the above. A template that had been idle for a minute
was the first thing to be evicted, and a lost one was rebuilt only on a worker with a tenth of its memory free. We found this by reading, not in a run.

Now a standby template never counts as unused, and a worker has room for one if it can evict sandboxes that *are* unused. Templates therefore displace those, and never one another.

We also tried setting aside a quarter of the memory for templates, so that [one huge run](one-budget.md#the-second-review) could not evict them. [The adversary](adversary.md) rejected it at once:
a hostile tenant's template was then kept while its neighbour lost a sandbox that it had just used. It was never committed.

## Copies for a rising version

A rising version got one more template for every four concurrent runs. It now has one for every eight that it will have in a second, at the rate of the last half second. So a steep ramp orders them
half as fast again, a slow rise orders half as many, and a burst of twenty costs what it did. We did not measure this apart from the standby copies, which leave it little to do in the lab's sale.

## What it costs

The lab now has a hundred idle tenants with the same checkout and limit (ten at the default scale), and a quarter of its other functions have `SnapStart`.

**We had budgeted memory, and forgotten the disk.** Each copy needs the version's code on that worker, which is about 100 MB unpacked for this checkout, twice the template's memory. Ten idle tenants
put 9 GB on the one disk of a local cluster, and a hundred take 8 GB of each worker's 10 GiB code cache. Code that a template uses now ranks as the template does, when the cache evicts.

## Two gaps

**A version that awaited its bytecode had no standby template.** That rule dated from when a template kept its source for ever. Successors have ended that, so the rule is deleted. It costs one more
build on each worker, and only for a deploy that control had no time to compile.

**Templates that nobody had asked for could have only half of the code cache,** and first comers kept that half. A limit of over 1,000 was exempt.

| Option | Verdict |
|---|---|
| Exempt each tenant's first version too | Templates that don't all fit would evict one another for ever |
| A load that may evict only borrowed code | An invoke can arrive during the load, and must not be refused with it |
| **A cache is short only if a newcomer's fair share is under four of the largest functions** | Chosen. Code that is in use counts in full, and idle code only up to its tenant's share, because what is borrowed is evicted first |

So they can fill 90% of the default cache, and up to nine neighbours can't keep them out with any amount of idle code. A cache of under 2 GB keeps the old rule.
