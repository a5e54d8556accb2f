"""Checks an answer's raw JSON against botocore's model of the API.

botocore itself forgives anything: it drops unknown fields and believes any type.
"""

import json
import re

# Any call can give these, so the model lists them for none.
COMMON_ERRORS = {
    "AccessDeniedException",
    "InvalidSignatureException",
    "RequestEntityTooLargeException",
    "UnrecognizedClientException",
    "UnsupportedOperationException",
    "ValidationException",
}
# Lambda has no such error, and docs/compatibility.md says that we do.
OUR_ERRORS = {"Invoke": {"OutOfCapacityException"}}
TYPES = {
    "boolean": bool,
    "double": (int, float),
    "integer": int,
    "list": list,
    "long": int,
    "map": dict,
    "string": str,
    "structure": dict,
    "timestamp": (int, float, str),
}


def check_response(http_response, parsed, model, **_):
    assert http_response.headers.get("x-amzn-RequestId"), f"{model.name} has no request ID"
    status = http_response.status_code
    if status >= 400:
        code = parsed["Error"]["Code"]
        shapes = {shape.name: shape for shape in model.error_shapes}
        possible = shapes.keys() | COMMON_ERRORS | OUR_ERRORS.get(model.name, set())
        assert code in possible, f"{model.name} can't fail with {parsed['Error']}"
        assert parsed["Error"]["Message"]
        if code in shapes:
            check(json.loads(http_response.content), shapes[code], code)
    elif model.name not in ("Invoke", "InvokeWithResponseStream"):
        # Lambda answers DeleteFunction with 204, whatever the model says.
        assert status == (204 if model.name == "DeleteFunction" else model.http["responseCode"]), model.name
        if status != 204:
            check(json.loads(http_response.content), model.output_shape, model.name)


def check(value, shape, where):
    assert isinstance(value, TYPES[shape.type_name]), f"{where} is {value!r}, not a {shape.type_name}"
    if shape.type_name == "structure":
        assert set(shape.required_members) <= value.keys() <= shape.members.keys(), (
            f"{where} has {list(value)}"
        )
        for name, member in value.items():
            check(member, shape.members[name], f"{where}.{name}")
    elif shape.type_name == "list":
        for item in value:
            check(item, shape.member, f"{where}[]")
    elif shape.type_name == "map":
        for key, item in value.items():
            check(key, shape.key, f"a key of {where}")
            check(item, shape.value, f"{where}[{key}]")
    elif shape.type_name == "string":
        assert not shape.enum or value in shape.enum, f"{where} is {value!r}"
        pattern = shape.metadata.get("pattern", "")
        # Python lacks \p, and the patterns admit only regions that are named like AWS's.
        if value and pattern and r"\p" not in pattern:
            assert re.fullmatch(pattern, value.replace(":local-1:", ":us-east-1:"), re.S), (
                f"{where} is {value!r}"
            )
    elif shape.type_name in ("integer", "long", "double"):
        assert shape.metadata.get("min", value) <= value <= shape.metadata.get("max", value), (
            f"{where} is {value}"
        )
