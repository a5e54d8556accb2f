"""Public function URLs, opened as on Lambda."""

EVERYONE = {"StatementId": "everyone", "Action": "lambda:InvokeFunctionUrl", "Principal": "*"}


def open_url(client, **settings):
    """Gives the new URL. `settings` are those of CreateFunctionUrlConfig, less its `AuthType`."""
    function = {name: value for name, value in settings.items() if name in ("FunctionName", "Qualifier")}
    client.add_permission(**function, **EVERYONE)
    return client.create_function_url_config(AuthType="NONE", **settings)["FunctionUrl"]


def open_as_deploy_does(tenant, name="sample"):
    """Gives a URL that is public with no permission, as are those of `deploy` and of older releases."""
    settings = {"AuthType": "NONE", "AliasRevisionId": ""}
    return tenant.http("POST", f"/2021-10-31/functions/{name}/url", settings).json()["FunctionUrl"]
