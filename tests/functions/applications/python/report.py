import pandas
import psutil


def handler(event, context):
    sales = pandas.DataFrame(event["sales"]).groupby("show")["seats"].sum()
    return {
        "sales": sales.to_dict(),
        "mb": psutil.virtual_memory().total >> 20,
        "cpus": len(psutil.cpu_percent(percpu=True)),
    }
