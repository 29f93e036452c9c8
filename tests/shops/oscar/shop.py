"""Shoppers check out through Oscar's own views, each in a process of its own, as under a forking
server. Every other one is a guest. Nothing is tried twice. See ../README.md."""

import os
import sys
from collections import Counter

import django

os.environ["DJANGO_SETTINGS_MODULE"] = "settings"
django.setup()

from django.contrib.auth.models import User
from django.core.management import call_command
from django.test import Client
from django.urls import reverse
from django_shop import PRICES, basket, page, run
from oscar.core.loading import get_model

ADDRESS = dict(first_name="A", last_name="Shopper", line1="1 High Street", line4="York", postcode="YO1 7HH", country="GB")
Order = get_model("order", "Order")
StockRecord = get_model("partner", "StockRecord")


def open_shop():
    """Returns the ids of the products."""
    call_command("migrate", verbosity=0)
    get_model("address", "Country").objects.create(iso_3166_1_a2="GB", printable_name="UK", is_shipping_country=True)
    kind = get_model("catalogue", "ProductClass").objects.create(name="Book")
    partner = get_model("partner", "Partner").objects.create(name="Warehouse")
    products = [get_model("catalogue", "Product").objects.create(title=f"Product {n}", product_class=kind) for n in range(len(PRICES))]
    for n, product in enumerate(products):
        StockRecord.objects.create(product=product, partner=partner, partner_sku=n, price=PRICES[n], num_in_stock=1_000_000)
    return [product.pk for product in products]


def check_out(number):
    """Returns the id of the order, or None."""
    browser, email = Client(), f"shopper{number}@example.com"

    def go(view, form=None, **arguments):
        url = reverse(view, kwargs=arguments)
        response = browser.get(url) if form is None else browser.post(url, form)
        assert response.status_code == 302, f"{view} answered {response.status_code}"
        return response.url

    try:
        if number % 2:
            browser.force_login(User.objects.create(username=email, email=email))
        for product, quantity in basket(number).items():
            go("basket:add", {"quantity": quantity}, pk=products[product])
        if not number % 2:
            go("checkout:index", {"username": email, "options": "anonymous"})
        go("checkout:shipping-address", ADDRESS)
        go("checkout:shipping-method")
        go("checkout:payment-method")
        assert go("checkout:preview", {"action": "place_order"}) == reverse("checkout:thank-you")
        return browser.session["checkout_order_id"]
    except Exception as error:
        print(f"checkout {number} failed: {error!r}", file=sys.stderr)


def audit(placed, old_baskets, last_old_id):
    due = {order: sum(PRICES[product] * quantity for product, quantity in lines.items()) for order, lines in placed.items()}
    stored = dict(Order.objects.filter(pk__gt=last_old_id).values_list("pk", "total_incl_tax"))
    sold = sum(map(Counter, [*placed.values(), *old_baskets]), Counter())
    stock = StockRecord.objects.values_list("partner_sku", "num_allocated")
    return {
        "wrong_orders": sum(due.get(order) != stored.get(order) for order in due.keys() | stored.keys()),
        "wrong_stock": sum(abs(sold[int(sku)] - (allocated or 0)) for sku, allocated in stock),
    }


def pages(order):
    staff, number = Client(), Order.objects.get(pk=order).number
    staff.force_login(User.objects.create_superuser("staff"))
    return {
        "the dashboard": page(staff, reverse("dashboard:index")),
        "the list of orders": page(staff, reverse("dashboard:order-list")),
        "the list of customers": page(staff, reverse("dashboard:users-index")),
        "an order's page": page(staff, reverse("dashboard:order-detail", args=[number])),
    }


products = open_shop()
reverse("checkout:index")  # Loads the views once, for all the processes.
run(Order, check_out, audit, pages)
