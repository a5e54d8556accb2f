import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import EndpointConnectionError

from .support import eventually


class Load:
    """Clients that invoke a tenant's sample function for as long as the `with` block lasts.

    Any failure fails the test. Like a load balancer, a client tries the next front-end only when one
    refuses to connect.
    """

    def __init__(self, tenant, function="sample", clients=6):
        self.function, self.clients = function, clients
        self.frontends = [tenant.connect(frontend=index) for index in range(len(tenant.cluster.endpoints))]
        self.answered = [0] * clients
        self.done = threading.Event()

    def __enter__(self):
        self.pool = ThreadPoolExecutor(self.clients)
        self.tasks = [self.pool.submit(self._keep_invoking, client) for client in range(self.clients)]
        return self

    def __exit__(self, *_):
        self.done.set()
        self.pool.shutdown()
        for task in self.tasks:
            task.result()

    def goes_on(self):
        """Waits until every client has been answered twice more, or one has failed."""
        before = list(self.answered)

        def moved():
            return all(now >= then + 2 for now, then in zip(self.answered, before))

        eventually(lambda: moved() or any(task.done() for task in self.tasks))
        assert moved(), [task.exception() for task in self.tasks if task.done()]

    def _keep_invoking(self, client):
        while not self.done.is_set():
            token = f'"{client}/{self.answered[client]}"'
            response = self._invoke(client, f'{{"echo": {token}, "sleep_ms": {10 + client * client * 15}}}')
            payload = response["Payload"].read().decode()
            assert "FunctionError" not in response and token in payload, payload
            self.answered[client] += 1

    def _invoke(self, client, payload):
        for frontend in itertools.islice(
            itertools.cycle(self.frontends), client, client + len(self.frontends)
        ):
            try:
                return frontend.invoke(FunctionName=self.function, Payload=payload)
            except EndpointConnectionError:
                continue
        raise AssertionError("no front-end is up")
