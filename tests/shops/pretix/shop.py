"""Shoppers buy tickets for one event through pretix's own views, each in a process of its own. See ../README.md."""

import os
import sys
from collections import Counter
from datetime import timedelta
from urllib.parse import urlsplit

import django

url = urlsplit(os.environ["DATABASE_URL"])
os.environ.update(
    DJANGO_SETTINGS_MODULE="pretix.settings",
    PRETIX_PRETIX_URL="http://testserver",
    PRETIX_PRETIX_LOGLEVEL="ERROR",
    PRETIX_DATABASE_BACKEND="postgresql",
    PRETIX_DATABASE_HOST=url.hostname,
    PRETIX_DATABASE_PORT=str(url.port),
    PRETIX_DATABASE_USER=url.username,
    PRETIX_DATABASE_PASSWORD=url.password or "",
    PRETIX_DATABASE_NAME=url.path[1:],
)
django.setup()

from django.conf import settings
from django.core.management import call_command
from django.test import Client
from django.utils.timezone import now
from django_scopes import scopes_disabled
from django_shop import PRICES, basket, page, run
from pretix.base.models import Order, OrderPosition, Organizer, User

settings.EMAIL_BACKEND = "django.core.mail.backends.dummy.EmailBackend"
SHOP, CONTROL = "/hall/concert/", "/control/event/hall/concert/"


def open_shop():
    """Returns the ids of the products."""
    call_command("migrate", verbosity=0)
    organizer = Organizer.objects.create(name="Hall", slug="hall")
    event = organizer.events.create(
        name="Concert", slug="concert", date_from=now() + timedelta(days=99), live=True, plugins="pretix.plugins.manualpayment"
    )
    event.settings.payment_manual__enabled = True
    event.settings.invoice_address_asked = False
    items = [event.items.create(name=f"Ticket {n}", default_price=price) for n, price in enumerate(PRICES)]
    event.quotas.create(name="All", size=None).items.set(items)
    return [item.pk for item in items]


def check_out(number):
    """Returns the id of the order, or None."""
    browser = Client()

    def post(path, form):
        response = browser.post(SHOP + path, form)
        assert response.status_code == 302, f"{path} answered {response.status_code}"
        return response.url

    try:
        post("cart/add", {f"item_{products[product]}": quantity for product, quantity in basket(number).items()})
        post("checkout/questions/", {"email": f"shopper{number}@example.com"})
        post("checkout/payment/", {"payment": "manual"})
        code = post("checkout/confirm/", {}).partition("/order/")[2].split("/")[0]
        return Order.objects.get(organizer__slug="hall", code=code).pk
    except Exception as error:
        print(f"checkout {number} failed: {error!r}", file=sys.stderr)


def audit(placed, _, last_old_id):
    due = {order: sum(PRICES[product] * quantity for product, quantity in lines.items()) for order, lines in placed.items()}
    stored = dict(Order.objects.filter(pk__gt=last_old_id).values_list("pk", "total"))
    sold = sum(map(Counter, placed.values()), Counter())
    issued = Counter(OrderPosition.objects.filter(order__gt=last_old_id).values_list("item", flat=True))
    return {
        "wrong_orders": sum(due.get(order) != stored.get(order) for order in due.keys() | stored.keys()),
        "wrong_stock": sum(abs(sold[product] - issued[item]) for product, item in enumerate(products)),
    }


def pages(order):
    staff, order = Client(), Order.objects.get(pk=order)
    user = User.objects.create_user("staff@example.com", "unused")
    order.organizer.teams.create(all_events=True, all_event_permissions=True).members.add(user)
    staff.force_login(user)
    return {
        "the shop's front": page(Client(), SHOP),
        "the buyer's order": page(Client(), f"{SHOP}order/{order.code}/{order.secret}/"),
        "the list of orders": page(staff, CONTROL + "orders/"),
        "a search of orders": page(staff, CONTROL + "orders/?query=shopper1%40"),
        "the overview of sales": page(staff, CONTROL + "orders/overview/"),
        "an order's page": page(staff, f"{CONTROL}orders/{order.code}/"),
    }


with scopes_disabled():
    products = open_shop()
    run(Order, check_out, audit, pages)
