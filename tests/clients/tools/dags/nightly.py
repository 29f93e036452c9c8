from airflow.sdk import dag, task


@dag(schedule=None)
def nightly():
    @task
    def orders():
        return [3, 4, 5]

    @task
    def doubled(amount):
        return 2 * amount

    @task
    def total(amounts):
        return sum(amounts)

    total(doubled.expand(amount=orders()))


nightly()
