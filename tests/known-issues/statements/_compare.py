"""Runs the same statements on Rookery and on PostgreSQL."""
from cluster import *


def ask(connection, statement):
    try:
        result = connection.execute(statement)
        return result.fetchall() if result.description else result.statusmessage
    except psycopg.Error as error:
        return error.sqlstate or "lost"


def compare(setup, *statements):
    """Gives the verdict: the bug shows if any of the statements has another answer, or another error code."""
    def answers(url):
        with connect(url) as connection:
            connection.execute(setup)
            return [ask(connection, it) for it in statements]

    with Cluster("--nodes", 1) as c, postgres() as peer:
        both = zip(statements, answers(c.create("app")), answers(peer))
    differences = [f"`{statement}` gives {here}, and {there} in PostgreSQL" for statement, here, there in both if here != there]
    verdict(bool(differences), "; ".join(differences) or "all answers are PostgreSQL's")
