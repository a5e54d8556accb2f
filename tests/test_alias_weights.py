"""An alias's weight is read back as it was given, or Terraform's plan would never be empty."""

from harness import SAMPLE, returning


def test_a_weight_is_read_back_exactly(tenant, client):
    tenant.deploy(Publish=True)
    client.update_function_code(**SAMPLE, ZipFile=returning(2), Publish=True)
    client.create_alias(**SAMPLE, Name="live", FunctionVersion="1")

    for weight in 1 / 3, 1 / 7, 0.1 + 0.2, 0.25:
        routing = {"AdditionalVersionWeights": {"2": weight}}
        client.update_alias(**SAMPLE, Name="live", RoutingConfig=routing)
        assert client.get_alias(**SAMPLE, Name="live")["RoutingConfig"] == routing
